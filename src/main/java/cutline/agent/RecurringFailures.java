package cutline.agent;

import cutline.base.Clock;
import cutline.base.NewerRelease;
import cutline.base.Units;
import cutline.job.Faults;
import cutline.mongo.ServerErrors;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the agent keeps trying and failing to do outside its jobs. Each is logged once, and reported while it lasts. */
final class RecurringFailures {
    /** An election is over by then. */
    private static final Duration WORTH_REPORTING = Duration.ofSeconds(15);
    /** A task also succeeds when it is not due, or while its agent lacks a lease. So one success proves little. */
    private static final Duration WORTH_CALLING_OVER = Duration.ofMinutes(1);

    private record Lapse(Duration since, String cause) {}

    private final Clock clock;
    private final Logger log;
    private final Map<String, Lapse> lapses = new ConcurrentHashMap<>();
    private final Map<String, Duration> lastFailed = new ConcurrentHashMap<>();
    private volatile Runnable onRefusedLogin = () -> {};

    RecurringFailures(Clock clock) {
        this(clock, LoggerFactory.getLogger(RecurringFailures.class));
    }

    RecurringFailures(Clock clock, Logger log) {
        this.clock = clock;
        this.log = log;
    }

    void onRefusedLogin(Runnable action) {
        onRefusedLogin = action;
    }

    /** False if {@code work} failed. {@code task} completes the words "cannot ...". */
    boolean attempt(String task, Runnable work) {
        try {
            work.run();
            lapses.remove(task);
            Duration failedAt = lastFailed.get(task);
            if (failedAt != null && clock.since(failedAt).compareTo(WORTH_CALLING_OVER) >= 0) {
                lastFailed.remove(task);
                log.info("has not failed to {} for {}", task, Units.span(clock.since(failedAt)));
            }
            return true;
        } catch (RuntimeException | Error e) {
            // One that comes with no interrupt is of other work that this task waited for, and must not end the caller.
            if (e instanceof CancellationException && Thread.currentThread().isInterrupted()) {
                return false;
            }
            if (ServerErrors.isRefusedLogin(e)) {
                onRefusedLogin.run();
            }
            Lapse earlier = lapses.get(task);
            // What a newer release wrote does not pass by itself.
            Duration since = e instanceof NewerRelease ? clock.uptime().minus(WORTH_REPORTING) : clock.uptime();
            lapses.put(task, new Lapse(earlier == null ? since : earlier.since(), Faults.describe(e)));
            boolean logged = lastFailed.put(task, clock.uptime()) != null;
            if (Faults.isExpected(e) && !logged) {
                log.warn("cannot {}: {}", task, Faults.describe(e));
            } else if (!Faults.isExpected(e) && earlier == null) {
                log.error("cannot {}", task, e);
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
