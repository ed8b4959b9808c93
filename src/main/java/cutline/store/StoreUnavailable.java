package cutline.store;

import org.jspecify.annotations.Nullable;

/** The store did not answer, or answered with an error. A write may or may not have happened. */
public final class StoreUnavailable extends RuntimeException {
    public StoreUnavailable(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
