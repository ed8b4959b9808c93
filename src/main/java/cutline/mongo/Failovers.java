package cutline.mongo;

import com.mongodb.MongoException;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Lets a command sit out an election. */
public final class Failovers {
    private static final RetryPolicy<Object> ANY_ERROR = duringOneElection(ServerErrors::passes);
    private static final RetryPolicy<Object> OUTAGES = duringOneElection(ServerErrors::isOutage);

    private Failovers() {}

    /** {@code call} must be safe to repeat. */
    public static <T> T outlast(Supplier<T> call) {
        return Failsafe.with(ANY_ERROR).get(call::get);
    }

    /** It repeats {@code call} only while a server is out of reach. The first try does not count, as a frozen primary makes it last. */
    public static <T> T read(Supplier<T> call) {
        try {
            return call.get();
        } catch (MongoException e) {
            if (!ServerErrors.isOutage(e)) {
                throw e;
            }
            return Failsafe.with(OUTAGES).get(call::get);
        }
    }

    private static RetryPolicy<Object> duringOneElection(Predicate<Throwable> passes) {
        return RetryPolicy.builder()
                .handleIf(passes::test)
                .withDelay(Duration.ofMillis(200))
                .withMaxDuration(Duration.ofSeconds(25))
                .withMaxRetries(-1)
                .build();
    }
}
