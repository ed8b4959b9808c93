package cutline.base;

import org.jspecify.annotations.Nullable;

/** A stored object that fails its checksum, cannot be parsed or has a format version unknown to this release. */
public final class Damaged extends Failure {
    private final String key;

    public Damaged(String key, String problem) {
        this(key, problem, null);
    }

    public Damaged(String key, String problem, @Nullable Throwable cause) {
        super("cannot read stored object " + key + ": " + problem, cause);
        this.key = key;
    }

    public String key() {
        return key;
    }
}
