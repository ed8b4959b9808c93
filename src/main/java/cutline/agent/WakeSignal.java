package cutline.agent;

import cutline.base.Parallel;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Wakes a waiting loop early. Many rings count as one. */
final class WakeSignal {
    private final Semaphore unheard = new Semaphore(0);

    void ring() {
        unheard.release();
    }

    /** True if it rang. */
    boolean await(Duration longest) {
        try {
            boolean rang = unheard.tryAcquire(longest.toMillis(), TimeUnit.MILLISECONDS);
            return unheard.drainPermits() > 0 || rang;
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }
}
