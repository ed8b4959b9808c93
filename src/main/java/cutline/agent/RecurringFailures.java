package cutline.agent;

import cutline.base.Clock;
import cutline.base.NewerRelease;
import cutline.job.Faults;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the agent keeps trying and failing to do outside its jobs. Each is logged once, and reported while it lasts. */
final class RecurringFailures {
    private static final Logger LOG = LoggerFactory.getLogger(RecurringFailures.class);
    /** An election is over by then. */
    private static final Duration WORTH_REPORTING = Duration.ofSeconds(15);

    private record Lapse(Duration since, String cause) {}

    private final Clock clock;
    private final Map<String, Lapse> lapses = new ConcurrentHashMap<>();

    RecurringFailures(Clock clock) {
        this.clock = clock;
    }

    /** False if {@code work} failed. {@code task} completes the words "cannot ...". */
    boolean attempt(String task, Runnable work) {
        try {
            work.run();
            if (lapses.remove(task) != null) {
                LOG.info("no longer fails to {}", task);
            }
            return true;
        } catch (CancellationException stopping) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException | Error e) {
            Lapse earlier = lapses.get(task);
            // What a newer release wrote does not pass by itself.
            Duration since = e instanceof NewerRelease ? clock.uptime().minus(WORTH_REPORTING) : clock.uptime();
            lapses.put(task, new Lapse(earlier == null ? since : earlier.since(), Faults.describe(e)));
            if (earlier == null && Faults.isExpected(e)) {
                LOG.warn("cannot {}: {}", task, Faults.describe(e));
            } else if (earlier == null) {
                LOG.error("cannot {}", task, e);
            }
        }
        return false;
    }

    List<String> lasting() {
        return lapses.entrySet().stream()
                .filter(lapse -> clock.since(lapse.getValue().since()).compareTo(WORTH_REPORTING) >= 0)
                .map(lapse ->
                        "cannot " + lapse.getKey() + ": " + lapse.getValue().cause())
                .sorted()
                .toList();
    }
}
