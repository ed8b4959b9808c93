package cutline.owner;

import cutline.store.ObjectStore;
import java.util.List;
import java.util.Optional;

/** An agent's only way to a store. {@code guard} runs before each change, and throws to forbid it. */
public record GuardedStore(ObjectStore store, Runnable guard) implements ObjectStore {
    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        guard.run();
        return store.putIfAbsent(key, bytes);
    }

    @Override
    public void delete(String key) {
        guard.run();
        store.delete(key);
    }

    @Override
    public Optional<byte[]> get(String key) {
        return store.get(key);
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        return store.getRange(key, offset, length);
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return store.list(prefix, limit);
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int limit) {
        return store.listAfter(prefix, key, limit);
    }

    @Override
    public void close() {
        store.close();
    }
}
