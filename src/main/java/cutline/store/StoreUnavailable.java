package cutline.store;

import com.google.common.base.Throwables;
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

    /** The message for a call that a store's client could not make. */
    record FailedCall(String message) {}

    private final Kind kind;
    private final boolean isFailedCall;

    public StoreUnavailable(String message, @Nullable Throwable cause) {
        this(Kind.LASTING, message, cause);
    }

    public StoreUnavailable(Kind kind, String message, @Nullable Throwable cause) {
        this(kind, message, false, cause);
    }

    StoreUnavailable(FailedCall call, @Nullable Throwable cause) {
        this(Kind.LASTING, call, cause);
    }

    StoreUnavailable(Kind kind, FailedCall call, @Nullable Throwable cause) {
        this(kind, call.message(), true, cause);
    }

    private StoreUnavailable(Kind kind, String message, boolean isFailedCall, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
        this.isFailedCall = isFailedCall;
    }

    /** Whether a call to a store failed. False where Cutline itself keeps away from one, as from another cluster's. */
    public static boolean isFailedCall(Throwable thrown) {
        return Throwables.getCausalChain(thrown).stream()
                .anyMatch(cause -> cause instanceof StoreUnavailable away && away.isFailedCall);
    }

    public boolean saysNoSuchBucket() {
        return kind == Kind.NO_SUCH_BUCKET;
    }

    public Kind kind() {
        return kind;
    }

    /** The same error, once it has had all its tries. */
    StoreUnavailable lasting() {
        return new StoreUnavailable(Kind.LASTING, String.valueOf(getMessage()), isFailedCall, getCause());
    }
}
