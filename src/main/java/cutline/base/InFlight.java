package cutline.base;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/** Runs a few calls side by side, and reports each one's position once it and all before it have succeeded. */
public final class InFlight<P> implements AutoCloseable {
    private final int limit;
    private final Consumer<P> reached;
    private final Deque<Call<P>> calls = new ArrayDeque<>();

    private record Call<P>(FutureTask<Boolean> task, P position) {}

    public InFlight(int limit, Consumer<P> reached) {
        this.limit = limit;
        this.reached = reached;
    }

    public void add(Runnable call, P position) {
        while (calls.size() >= limit
                || (!calls.isEmpty() && calls.getFirst().task().isDone())) {
            awaitOldest();
        }
        FutureTask<Boolean> task = new FutureTask<>(call, true);
        calls.add(new Call<>(task, position));
        Thread.startVirtualThread(task);
    }

    public void drain() {
        while (!calls.isEmpty()) {
            awaitOldest();
        }
    }

    @Override
    public void close() {
        calls.forEach(call -> call.task().cancel(true));
    }

    private void awaitOldest() {
        Parallel.await(calls.getFirst().task());
        reached.accept(calls.removeFirst().position());
    }
}
