package cutline.filebuild;

import cutline.base.Parallel;
import cutline.filebuild.sort.SortedRun;
import cutline.wiredtiger.Batch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/**
 * Builds one series on a thread of its own, so that a member can go on without a builder that is stuck on its store. An interrupt
 * would close any file that the builder is writing, so {@link #close} first cuts it off from its destination.
 */
final class BuilderThread implements Destination, AutoCloseable {
    private final Destination destination;
    private final FutureTask<Void> task;
    private final ReadWriteLock calls = new ReentrantReadWriteLock();
    private boolean isClosed;

    BuilderThread(StretchBuilder builder, List<PlannedStretch> series, Destination destination) {
        this.destination = destination;
        this.task = new FutureTask<>(() -> builder.build(series, this), null);
    }

    void start() {
        Thread.ofPlatform().daemon().name("builder").start(task);
    }

    /** Throws what the builder threw. */
    boolean endsWithin(Duration patience) {
        try {
            task.get(patience.toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (TimeoutException _) {
            return false;
        } catch (ExecutionException e) {
            throw Parallel.thrownBy(e);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }

    /** Waits only for the calls to the destination that have begun. */
    @Override
    public void close() {
        calls.writeLock().lock();
        try {
            isClosed = true;
        } finally {
            calls.writeLock().unlock();
        }
        task.cancel(true);
    }

    @Override
    public boolean wants(PlannedStretch stretch) {
        return call(() -> destination.wants(stretch));
    }

    @Override
    public Delivery begin(PlannedStretch stretch) {
        Delivery delivery = call(() -> destination.begin(stretch));
        return new Delivery() {
            @Override
            public Tables of(int collection) {
                return guarded(call(() -> delivery.of(collection)));
            }

            @Override
            public boolean isWanted() {
                return delivery.isWanted();
            }

            @Override
            public void advance(long bytes) {
                run(() -> delivery.advance(bytes));
            }

            @Override
            public boolean end(StretchResult result) {
                return call(() -> delivery.end(result));
            }
        };
    }

    private Tables guarded(Tables tables) {
        return new Tables() {
            @Override
            public void add(int table, Batch batch) {
                run(() -> tables.add(table, batch));
            }

            @Override
            public void add(int table, SortedRun run) {
                run(() -> tables.add(table, run));
            }

            @Override
            public Optional<String> whyGivenUp(int table) {
                return tables.whyGivenUp(table);
            }
        };
    }

    private void run(Runnable step) {
        call(() -> {
            step.run();
            return true;
        });
    }

    private <T> T call(Supplier<T> step) {
        calls.readLock().lock();
        try {
            if (isClosed) {
                throw new CancellationException("the member has gone on without this builder");
            }
            return step.get();
        } finally {
            calls.readLock().unlock();
        }
    }
}
