package cutline.filebuild.share;

import cutline.base.Parallel;
import java.time.Duration;

/** Wakes the threads that watch some state. Each takes the {@link #count} before it looks, so it misses no change. */
public final class Changes {
    private long count;

    public synchronized long count() {
        return count;
    }

    public synchronized void signal() {
        count++;
        notifyAll();
    }

    public synchronized void awaitAfter(long seen, Duration longest) {
        long until = System.nanoTime() + longest.toNanos();
        try {
            for (long left = longest.toNanos(); count == seen && left > 0; left = until - System.nanoTime()) {
                wait(Math.ceilDiv(left, 1_000_000));
            }
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }
}
