package cutline.job;

import com.google.common.collect.Comparators;
import cutline.base.Clock;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a job that hangs from one that works or waits. The job as a whole must show progress within seconds. That says
 * nothing of one thread among many, so a {@linkplain #watch watched} task has a record of its own too.
 */
final class Watchdog {
    private final Clock clock;
    private final Activity job;
    private final Set<Activity> tasks = ConcurrentHashMap.newKeySet();
    /** The threads that a task starts work for it. */
    private static final InheritableThreadLocal<@Nullable Activity> TASK = new InheritableThreadLocal<>();

    private final class Activity {
        private final AtomicInteger waiters = new AtomicInteger();
        private volatile Duration lastProgress = clock.uptime();

        <T> T waiting(Supplier<T> call) {
            waiters.incrementAndGet();
            try {
                return call.get();
            } finally {
                lastProgress = clock.uptime();
                waiters.decrementAndGet();
            }
        }

        Duration silence() {
            return waiters.get() > 0 ? Duration.ZERO : clock.since(lastProgress);
        }
    }

    Watchdog(Clock clock) {
        this.clock = clock;
        this.job = new Activity();
    }

    void progressed() {
        Duration now = clock.uptime();
        job.lastProgress = now;
        Activity own = TASK.get();
        if (own != null) {
            own.lastProgress = now;
        }
    }

    <T> T waiting(Supplier<T> call) {
        Activity own = TASK.get();
        return job.waiting(own == null ? call : () -> own.waiting(call));
    }

    <T> T watch(Supplier<T> work) {
        Activity outer = TASK.get();
        Activity own = new Activity();
        tasks.add(own);
        TASK.set(own);
        try {
            return work.get();
        } finally {
            TASK.set(outer);
            tasks.remove(own);
        }
    }

    Duration silenceOfJob() {
        return job.silence();
    }

    Duration longestSilenceOfATask() {
        return tasks.stream().map(Activity::silence).reduce(Duration.ZERO, Comparators::max);
    }
}
