package cutline.log;

import cutline.base.Parallel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Stores slices while the next is read. Their uploads run side by side, and each is committed once its upload and the slice
 * before it are. After one has failed, no later one is committed. One thread adds, drains and closes.
 */
final class SlicePipeline implements AutoCloseable {
    private final int slicesAtOnce;
    private final Deque<FutureTask<Boolean>> slices = new ArrayDeque<>();
    private final Object committing = new Object();
    private boolean closed;

    SlicePipeline(int slicesAtOnce) {
        this.slicesAtOnce = slicesAtOnce;
    }

    /** Waits for room. Throws what an earlier slice has failed with. */
    void add(Runnable upload, Runnable commit) {
        while (slices.size() >= slicesAtOnce
                || (!slices.isEmpty() && slices.getFirst().isDone())) {
            awaitOldest();
        }
        FutureTask<Boolean> before = slices.peekLast();
        FutureTask<Boolean> slice = new FutureTask<>(() -> store(upload, before, commit), true);
        slices.add(slice);
        Thread.startVirtualThread(slice);
    }

    void drain() {
        while (!slices.isEmpty()) {
            awaitOldest();
        }
    }

    /** No commit is running or will begin once it returns, so the caller may append to the chain itself. */
    @Override
    public void close() {
        slices.forEach(slice -> slice.cancel(true));
        synchronized (committing) {
            closed = true;
        }
    }

    private void store(Runnable upload, @Nullable FutureTask<Boolean> before, Runnable commit) {
        upload.run();
        if (before != null) {
            Parallel.await(before);
        }
        synchronized (committing) {
            if (!closed) {
                commit.run();
            }
        }
    }

    private void awaitOldest() {
        Parallel.await(slices.getFirst());
        slices.removeFirst();
    }
}
