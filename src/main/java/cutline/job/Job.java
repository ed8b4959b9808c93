package cutline.job;

import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.control.FailedAttempts;
import java.time.Duration;

/** One group's part of an operation, or a standing duty. */
public interface Job {
    /** For how long work that blocks no client waits for the store, as it may have hours to lose. */
    Duration LONGEST_STORE_OUTAGE = Duration.ofMinutes(30);

    /**
     * Continues from whatever earlier holders saved, and returns when the part is finished. After {@link Fenced} the
     * agent just stops. After {@link Failure} it calls {@link #fail}. After anything else it releases the lease, and a
     * successor starts here again. Once there are too many {@linkplain FailedAttempts failed attempts},
     * the next holder calls {@link #fail} with {@link NoProgress} instead.
     */
    void run(HeldLease heldLease);

    /** For how long {@code attempts} may go on failing. */
    default Duration patienceWith(FailedAttempts attempts) {
        return Duration.ofMinutes(2);
    }

    /** Ends the operation because of {@code failure}. A standing duty has nothing to end, and is tried again. */
    default void fail(HeldLease heldLease, Failure failure) {
        throw failure;
    }
}
