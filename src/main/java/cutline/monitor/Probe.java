package cutline.monitor;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A question to a server that may be down or frozen. It is not asked again while it is unanswered. */
final class Probe<T> {
    private static final Logger LOG = LoggerFactory.getLogger(Probe.class);

    private final Duration patience;
    private CompletableFuture<Optional<T>> asked = CompletableFuture.completedFuture(Optional.empty());
    private volatile @Nullable T last;

    Probe(Duration patience) {
        this.patience = patience;
    }

    /** The answer is empty if the question fails, or takes too long. */
    synchronized CompletableFuture<Optional<T>> ask(Supplier<T> question) {
        if (asked.isDone()) {
            asked = CompletableFuture.supplyAsync(question, Thread.ofPlatform().daemon()::start)
                    .thenApply(answer -> {
                        last = answer;
                        return Optional.of(answer);
                    })
                    .exceptionally(failure -> {
                        LOG.debug("a metric could not be read", failure);
                        return Optional.empty();
                    });
        }
        return asked.copy().completeOnTimeout(Optional.empty(), patience.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** The newest answer, however old or late. */
    Optional<T> last() {
        return Optional.ofNullable(last);
    }
}
