package cutline.job;

import cutline.store.ObjectStore;
import java.util.List;
import java.util.Optional;

/** Counts each answer of the store as the holder's progress, for work that is a long series of requests. */
public record ReportingStore(ObjectStore store, HeldLease heldLease) implements ObjectStore {
    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        return answered(store.putIfAbsent(key, bytes));
    }

    @Override
    public Optional<byte[]> get(String key) {
        return answered(store.get(key));
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        return answered(store.getRange(key, offset, length));
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return answered(store.list(prefix, limit));
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int limit) {
        return answered(store.listAfter(prefix, key, limit));
    }

    @Override
    public void delete(String key) {
        store.delete(key);
        heldLease.progressed();
    }

    @Override
    public void close() {
        store.close();
    }

    private <T> T answered(T answer) {
        heldLease.progressed();
        return answer;
    }
}
