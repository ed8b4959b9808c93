package cutline.cli;

import cutline.base.Refused;
import cutline.base.Units;
import cutline.cli.output.Output;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Mixed into a command that takes the operation lock, this gives it {@code --wait-for-lock}. */
final class LockWait {
    private static final Duration POLL = Duration.ofMillis(500);

    @Option(
            names = "--wait-for-lock",
            paramLabel = "SPAN",
            description = "If another operation is running, wait this long for it to end, like 30min.")
    @Nullable
    Duration limit;

    /** {@code attempt} is repeated whole, so its checks are of the cluster as the other operation left it. */
    <T> T outlast(Output output, Supplier<T> attempt) {
        Duration patience = limit;
        if (patience == null) {
            return attempt.get();
        }
        RetryPolicy<Object> untilFree = RetryPolicy.builder()
                .handleIf(thrown -> thrown instanceof Refused refused && refused.kind() == Refused.Kind.CONFLICT)
                .withDelay(POLL)
                .withMaxDuration(patience.plus(POLL))
                .withMaxRetries(-1)
                .onRetry(retry -> {
                    if (retry.getAttemptCount() == 1) {
                        output.note("Another operation is running. Waiting up to " + Units.span(patience) + " for it.");
                    }
                })
                .build();
        return Failsafe.with(untilFree).get(attempt::get);
    }
}
