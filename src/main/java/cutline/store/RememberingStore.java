package cutline.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import cutline.base.Budget;
import java.util.Optional;

/**
 * Answers small reads that it has made before, for one piece of work that takes many views of a store. Objects never
 * change, so all that it can hide is that one has been deleted since. Listings, and absence, always come from the store.
 */
public final class RememberingStore extends ForwardingStore {
    private static final int LARGEST_READ_BYTES = 64 << 10;

    /** A leader holds the last half minute's links of every group's log. */
    private static final long MEMORY_BYTES = Budget.shareOfProcess(64);

    private static final int ENTRY_OVERHEAD_BYTES = 300;
    private static final int WHOLE = -1;

    private final Cache<Read, byte[]> known = CacheBuilder.newBuilder()
            .maximumWeight(MEMORY_BYTES)
            .<Read, byte[]>weigher((_, bytes) -> ENTRY_OVERHEAD_BYTES + bytes.length)
            .build();

    private record Read(String key, long offset, int length) {}

    /** Closing it leaves {@code store} open. */
    public RememberingStore(ObjectStore store) {
        super(store);
    }

    @Override
    public Optional<byte[]> get(String key) {
        Read read = new Read(key, 0, WHOLE);
        return recall(read).or(() -> store.get(key).map(bytes -> remember(read, bytes)));
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        Read read = new Read(key, offset, length);
        return recall(read).orElseGet(() -> remember(read, store.getRange(key, offset, length)));
    }

    @Override
    public void delete(String key) {
        store.delete(key);
        known.asMap().keySet().removeIf(read -> read.key().equals(key));
    }

    @Override
    public void forgetReplies() {
        store.forgetReplies();
        known.invalidateAll();
    }

    @Override
    public void close() {
        known.invalidateAll();
    }

    private Optional<byte[]> recall(Read read) {
        return Optional.ofNullable(known.getIfPresent(read)).map(byte[]::clone);
    }

    private byte[] remember(Read read, byte[] bytes) {
        if (bytes.length <= LARGEST_READ_BYTES) {
            known.put(read, bytes.clone());
        }
        return bytes;
    }
}
