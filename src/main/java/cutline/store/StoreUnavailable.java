package cutline.store;

import org.jspecify.annotations.Nullable;

/** The store did not answer, or answered with an error. A write may or may not have happened. */
public final class StoreUnavailable extends RuntimeException {
    /** What a store's client must tell of each error, so that {@link StoreRetries} need not know the kind of store. */
    public enum Kind {
        /** The store is there, and asks for fewer requests. */
        THROTTLED,
        /** A broken connection, a timeout or a server's error, which the next try may not meet. */
        PASSING,
        NO_SUCH_BUCKET,
        /** There is no use in trying again at once. */
        LASTING
    }

    private final Kind kind;

    public StoreUnavailable(String message, @Nullable Throwable cause) {
        this(Kind.LASTING, message, cause);
    }

    public StoreUnavailable(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    public boolean saysNoSuchBucket() {
        return kind == Kind.NO_SUCH_BUCKET;
    }

    public Kind kind() {
        return kind;
    }

    /** The same error, once it has had all its tries. */
    StoreUnavailable lasting() {
        return new StoreUnavailable(String.valueOf(getMessage()), getCause());
    }
}
