package cutline.lab.sandbox;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import cutline.base.Failure;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Polls for a condition. An error from MongoDB counts as "not yet", and is named if the time runs out. */
public final class Await {
    /** Generous, because a loaded two-core machine must pass too. */
    public static final Duration PATIENCE = Duration.ofMinutes(3);

    private static final Duration POLL = Duration.ofMillis(50);

    private Await() {}

    public static void until(String what, BooleanSupplier condition) {
        until(what, PATIENCE, condition);
    }

    public static void until(String what, Duration limit, BooleanSupplier condition) {
        value(what, limit, () -> Optional.of(condition.getAsBoolean()).filter(met -> met));
    }

    public static <T> T value(String what, Supplier<Optional<T>> attempt) {
        return value(what, PATIENCE, attempt);
    }

    public static <T> T value(String what, Duration limit, Supplier<Optional<T>> attempt) {
        long started = System.nanoTime();
        MongoException lastError = null;
        while (System.nanoTime() - started < limit.toNanos()) {
            try {
                Optional<T> result = attempt.get();
                if (result.isPresent()) {
                    return result.get();
                }
            } catch (MongoException e) {
                lastError = e;
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
            if (Thread.currentThread().isInterrupted()) {
                throw new Failure("Interrupted while waiting for " + what + ".");
            }
        }
        String detail = lastError == null ? "" : " Last error: " + lastError.getMessage();
        throw new Failure("Waited " + limit.toSeconds() + " s for " + what + "." + detail, lastError);
    }
}
