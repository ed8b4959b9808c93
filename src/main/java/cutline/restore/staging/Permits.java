package cutline.restore.staging;

import cutline.base.Parallel;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** A limit on what runs at once. Callers are served in the order they came. */
final class Permits {
    private final Semaphore free;

    Permits(int permits) {
        this.free = new Semaphore(permits, true);
    }

    /** Waits for {@code permits} now. The result runs {@code work}, on any thread, and then frees them. */
    Runnable reserve(int permits, Runnable work) {
        acquire(permits);
        return () -> thenRelease(permits, () -> {
            work.run();
            return true;
        });
    }

    void run(Runnable work) {
        reserve(1, work).run();
    }

    <T> T get(int permits, Supplier<T> work) {
        acquire(permits);
        return thenRelease(permits, work);
    }

    private <T> T thenRelease(int permits, Supplier<T> work) {
        try {
            return work.get();
        } finally {
            free.release(permits);
        }
    }

    private void acquire(int permits) {
        try {
            free.acquire(permits);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }
}
