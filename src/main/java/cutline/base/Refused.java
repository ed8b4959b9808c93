package cutline.base;

import org.jspecify.annotations.Nullable;

/** A request that was turned down before anything changed. */
public final class Refused extends Failure {
    /** What a script can act on. */
    public enum Kind {
        /** Another operation holds the lock, so the same request may pass later. */
        CONFLICT,
        /** The time or backup cannot be restored. */
        TIME,
        OTHER
    }

    private final Kind kind;
    private final boolean lacksKey;

    public Refused(String reason) {
        this(Kind.OTHER, reason);
    }

    public Refused(Kind kind, String reason) {
        this(kind, reason, false);
    }

    private Refused(Kind kind, String reason, boolean lacksKey) {
        super(reason);
        this.kind = kind;
        this.lacksKey = lacksKey;
    }

    /** This host lacks the key of a stored object. That says nothing against the object, which another host may read. */
    public static Refused forLackOfKey(String reason) {
        return new Refused(Kind.OTHER, reason, true);
    }

    public static boolean isForLackOfKey(Throwable failure) {
        return failure instanceof Refused refused && refused.lacksKey;
    }

    public Kind kind() {
        return kind;
    }

    /** Null if {@code failure} is no refusal. */
    public static @Nullable Kind kindOf(Throwable failure) {
        return failure instanceof Refused refused ? refused.kind : null;
    }
}
