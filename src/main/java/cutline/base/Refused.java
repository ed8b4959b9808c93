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

    /** What other code of this process can act on. Unlike the kind, it is not stored. */
    public enum Ground {
        /** This host lacks the key of a stored object. That says nothing against the object, which another host may read. */
        LACK_OF_KEY,
        /** A member encrypts its files, which no change of set-up can mend. */
        ENCRYPTED_FILES,
        /** A member has too little free disk for one route, and another may need less. */
        LACK_OF_DISK,
        /** A restore could go ahead with {@code --except}. */
        PART_TO_LEAVE_OUT
    }

    private final Kind kind;
    private final @Nullable Ground ground;

    public Refused(String reason) {
        this(Kind.OTHER, reason);
    }

    public Refused(Kind kind, String reason) {
        this(kind, reason, null);
    }

    public Refused(Ground ground, String reason) {
        this(Kind.OTHER, reason, ground);
    }

    private Refused(Kind kind, String reason, @Nullable Ground ground) {
        super(reason);
        this.kind = kind;
        this.ground = ground;
    }

    public static Refused forLackOfKey(String reason) {
        return new Refused(Ground.LACK_OF_KEY, reason);
    }

    public static boolean isForLackOfKey(Throwable failure) {
        return failure instanceof Refused refused && refused.isOn(Ground.LACK_OF_KEY);
    }

    public boolean isOn(Ground other) {
        return ground == other;
    }

    public Kind kind() {
        return kind;
    }

    /** Null if {@code failure} is no refusal. */
    public static @Nullable Kind kindOf(Throwable failure) {
        return failure instanceof Refused refused ? refused.kind : null;
    }
}
