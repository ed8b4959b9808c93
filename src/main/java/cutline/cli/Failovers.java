package cutline.cli;

import cutline.mongo.ServerErrors;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.function.Supplier;

/** Lets a command sit out an election in the config group. */
public final class Failovers {
    private static final RetryPolicy<Object> ONE_ELECTION = RetryPolicy.builder()
            .handleIf(ServerErrors::passes)
            .withDelay(Duration.ofMillis(200))
            .withMaxDuration(Duration.ofSeconds(25))
            .withMaxRetries(-1)
            .build();

    private Failovers() {}

    /** {@code call} must be safe to repeat. */
    public static <T> T outlast(Supplier<T> call) {
        return Failsafe.with(ONE_ELECTION).get(call::get);
    }
}
