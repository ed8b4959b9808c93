package cutline.log;

import cutline.base.Parallel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores slices while the next is read. Their uploads run side by side, and each is committed once its upload and the slice
 * before it are. A commit takes along the next slices that are uploaded already. After one has failed, no later one is committed.
 * One thread adds, drains and closes.
 */
final class SlicePipeline<S> implements AutoCloseable {
    private final int slicesAtOnce;
    private final int slicesInACommit;
    private final Consumer<List<S>> commit;
    private final Deque<FutureTask<Boolean>> tasks = new ArrayDeque<>();
    private final Queue<Waiting<S>> uncommitted = new ConcurrentLinkedQueue<>();
    private final Object committing = new Object();
    private boolean closed;

    private static final class Waiting<S> {
        final S slice;
        volatile boolean isUploaded;

        Waiting(S slice) {
            this.slice = slice;
        }
    }

    SlicePipeline(int slicesAtOnce, int slicesInACommit, Consumer<List<S>> commit) {
        this.slicesAtOnce = slicesAtOnce;
        this.slicesInACommit = slicesInACommit;
        this.commit = commit;
    }

    /** Waits for room. Throws what an earlier slice has failed with. */
    void add(S slice, Runnable upload) {
        while (tasks.size() >= slicesAtOnce
                || (!tasks.isEmpty() && tasks.getFirst().isDone())) {
            awaitOldest();
        }
        Waiting<S> waiting = new Waiting<>(slice);
        uncommitted.add(waiting);
        FutureTask<Boolean> before = tasks.peekLast();
        FutureTask<Boolean> task = new FutureTask<>(() -> store(waiting, upload, before), true);
        tasks.add(task);
        Thread.startVirtualThread(task);
    }

    void drain() {
        while (!tasks.isEmpty()) {
            awaitOldest();
        }
    }

    /** No commit is running or will begin once it returns, so the caller may append to the chain itself. */
    @Override
    public void close() {
        tasks.forEach(task -> task.cancel(true));
        synchronized (committing) {
            closed = true;
        }
    }

    private void store(Waiting<S> own, Runnable upload, @Nullable FutureTask<Boolean> before) {
        upload.run();
        own.isUploaded = true;
        if (before != null) {
            Parallel.await(before);
        }
        synchronized (committing) {
            if (!closed && own.equals(uncommitted.peek())) {
                commit.accept(takeUploaded());
            }
        }
    }

    private List<S> takeUploaded() {
        List<S> slices = new ArrayList<>();
        while (slices.size() < slicesInACommit && !uncommitted.isEmpty() && uncommitted.element().isUploaded) {
            slices.add(uncommitted.remove().slice);
        }
        return slices;
    }

    private void awaitOldest() {
        Parallel.await(tasks.getFirst());
        tasks.removeFirst();
    }
}
