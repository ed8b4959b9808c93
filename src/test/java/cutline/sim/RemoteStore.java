package cutline.sim;

import cutline.chain.Chain;
import cutline.job.HeldLease;
import cutline.store.ObjectStore;
import cutline.store.StoreUnavailable;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/** The world's store or another, as one process reaches it. */
record RemoteStore(SimProcess process, World world, ObjectStore store) implements ObjectStore {
    RemoteStore(SimProcess process, World world) {
        this(process, world, world.store);
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        HeldLease writer = SimProcess.heldLease();
        if (key.contains(Chain.LINKS)) {
            process.beforeLink();
        }
        if (world.storeFull) {
            call(() -> key);
            throw new StoreUnavailable(World.INJECTED, null);
        }
        return call(() -> {
            boolean created = store.putIfAbsent(key, bytes);
            // Tokens go back with the disks and with the bucket.
            if (created && world.context == null) {
                world.onlyTheCurrentHolder.created(key, bytes, writer);
            }
            return created;
        });
    }

    @Override
    public Optional<byte[]> get(String key) {
        return call(() -> store.get(key));
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        return call(() -> store.getRange(key, offset, length));
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return call(() -> store.list(prefix, limit));
    }

    @Override
    public void delete(String key) {
        call(() -> {
            store.delete(key);
            return key;
        });
    }

    @Override
    public <T, R> List<R> each(Collection<T> items, Function<T, R> call) {
        return items.stream().map(call).toList();
    }

    @Override
    public <R> Future<R> ahead(Supplier<R> calls) {
        return CompletableFuture.completedFuture(calls.get());
    }

    @Override
    public void close() {}

    private <T> T call(Supplier<T> request) {
        return process.call(request, () -> new StoreUnavailable(World.INJECTED, null));
    }
}
