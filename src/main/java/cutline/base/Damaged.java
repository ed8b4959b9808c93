package cutline.base;

import org.jspecify.annotations.Nullable;

/** A stored object that fails its checksum, cannot be parsed or has a format version unknown to this release. */
public final class Damaged extends Failure {
    private final String key;
    private final boolean asWritten;

    public Damaged(String key, String problem) {
        this(key, problem, null);
    }

    public Damaged(String key, String problem, @Nullable Throwable cause) {
        this(key, problem, cause, false);
    }

    private Damaged(String key, String problem, @Nullable Throwable cause, boolean asWritten) {
        super("cannot read stored object " + key + ": " + problem, cause);
        this.key = key;
        this.asWritten = asWritten;
    }

    /** It passes its checksum, so a later release wrote it. Nothing older may be used in its place. */
    public static Damaged notUnderstood(String key, String problem, @Nullable Throwable cause) {
        return new Damaged(key, problem, cause, true);
    }

    public boolean isAsWritten() {
        return asWritten;
    }

    public String key() {
        return key;
    }
}
