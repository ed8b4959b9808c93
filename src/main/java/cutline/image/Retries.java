package cutline.image;

import com.mongodb.MongoException;
import cutline.job.HeldLease;
import cutline.mongo.ErrorCodes;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Repeats a read that the member turned down for a passing reason, as a takeover would cost far more. */
record Retries(Lag lag, HeldLease heldLease) {

    private static final Set<Integer> PASSING = Set.of(
            ErrorCodes.NAMESPACE_NOT_FOUND,
            ErrorCodes.CURSOR_NOT_FOUND,
            ErrorCodes.CAPPED_POSITION_LOST,
            ErrorCodes.QUERY_PLAN_KILLED,
            ErrorCodes.SNAPSHOT_TOO_OLD,
            ErrorCodes.SNAPSHOT_UNAVAILABLE,
            ErrorCodes.STALE_CONFIG);

    private static final int TRIES = 50;
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

    <T> T get(Supplier<T> read) {
        return getUnless(() -> false, read).orElseThrow();
    }

    /** Empty if the read missed its collection and {@code dropped} confirms that. */
    <T> Optional<T> getUnless(BooleanSupplier dropped, Supplier<T> read) {
        int failures = 0;
        while (true) {
            try {
                T result = read.get();
                heldLease.progressed();
                return Optional.of(result);
            } catch (MongoException e) {
                if (e.getCode() == ErrorCodes.NAMESPACE_NOT_FOUND && get(dropped::getAsBoolean)) {
                    return Optional.empty();
                }
                if (e.getCode() == ErrorCodes.TIME_LIMIT) {
                    // A peer would wait just as long for a prepared transaction or a slow majority.
                    lag.requireKeepingUp();
                    heldLease.progressed();
                } else if (PASSING.contains(e.getCode()) && ++failures < TRIES) {
                    heldLease.pause(BETWEEN_TRIES);
                } else {
                    throw e;
                }
            }
        }
    }
}
