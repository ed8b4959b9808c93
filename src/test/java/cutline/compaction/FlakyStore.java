package cutline.compaction;

import cutline.store.MemoryStore;
import cutline.store.StoreUnavailable;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Supplier;

/** A store that stays on the caller's thread. While it is disturbed, writes fail and other actors run between calls. */
public final class FlakyStore extends MemoryStore {
    private static final int CALLS_PER_FAULT = 150;
    private static final int CALLS_PER_INTERRUPTION = 40;

    private final Random random;
    private Runnable interruption = () -> {};
    private boolean disturbed;

    public FlakyStore(Random random) {
        this.random = random;
    }

    /** Runs {@code work}, and {@code meanwhile} at random moments inside it. */
    public void disturb(Runnable work, Runnable meanwhile) {
        interruption = meanwhile;
        disturbed = true;
        try {
            work.run();
        } finally {
            disturbed = false;
        }
    }

    @Override
    public synchronized boolean putIfAbsent(String key, byte[] bytes) {
        hazard();
        boolean created = super.putIfAbsent(key, bytes);
        hazard();
        return created;
    }

    @Override
    public synchronized List<Listed> list(String prefix, int limit) {
        hazard();
        List<Listed> listed = super.list(prefix, limit);
        hazard();
        return listed;
    }

    @Override
    public synchronized void delete(String key) {
        super.delete(key);
        hazard();
    }

    @Override
    public <T, R> List<R> each(Collection<T> items, Function<T, R> call) {
        return items.stream().map(call).toList();
    }

    @Override
    public <R> Future<R> ahead(Supplier<R> calls) {
        FutureTask<R> task = new FutureTask<>(calls::get);
        task.run();
        return task;
    }

    private void hazard() {
        if (disturbed && random.nextInt(CALLS_PER_INTERRUPTION) == 0) {
            disturbed = false;
            interruption.run();
            disturbed = true;
        }
        if (disturbed && random.nextInt(CALLS_PER_FAULT) == 0) {
            throw new StoreUnavailable("injected", null);
        }
    }
}
