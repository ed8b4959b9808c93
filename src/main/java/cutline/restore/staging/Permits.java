package cutline.restore.staging;

import cutline.base.Parallel;
import java.util.concurrent.Semaphore;

/** A limit on what runs at once. Callers are served in the order they came. */
final class Permits {
    private final Semaphore free;

    Permits(int permits) {
        this.free = new Semaphore(permits, true);
    }

    /** Waits for {@code permits} now. The result runs {@code work}, on any thread, and then frees them. */
    Runnable reserve(int permits, Runnable work) {
        acquire(permits);
        return () -> {
            try {
                work.run();
            } finally {
                free.release(permits);
            }
        };
    }

    void run(Runnable work) {
        reserve(1, work).run();
    }

    private void acquire(int permits) {
        try {
            free.acquire(permits);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }
}
