package cutline.retention;

import com.google.common.base.Strings;
import cutline.chain.Chain;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.ObjectStore.Listed;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A store in which some folders hold millions of slots that take no memory. It counts requests, and can be slow or refuse. */
final class CrowdedStore implements ObjectStore {
    static final int SLOT_BYTES = 100;

    final AtomicLong listings = new AtomicLong();
    final AtomicLong deletes = new AtomicLong();
    volatile Duration forAListing = Duration.ZERO;
    volatile Duration forAnyOther = Duration.ZERO;
    volatile BooleanSupplier allowsDelete = () -> true;

    private final MemoryStore real = new MemoryStore();
    private final NavigableMap<String, BitSet> crowds = new ConcurrentSkipListMap<>();

    /** Slots 0 up to {@code count} of {@code chain}. */
    void crowd(String chain, int count) {
        BitSet slots = new BitSet();
        slots.set(0, count);
        crowds.put(chain + Chain.SLOTS, slots);
    }

    long crowdSize() {
        return crowds.values().stream().mapToLong(BitSet::cardinality).sum();
    }

    static String slot(String slots, int number) {
        return slots + Strings.padStart(Integer.toString(number), 12, '0');
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        return real.putIfAbsent(key, bytes);
    }

    @Override
    public Optional<byte[]> get(String key) {
        LockSupport.parkNanos(forAnyOther.toNanos());
        return real.get(key);
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        LockSupport.parkNanos(forAnyOther.toNanos());
        return real.getRange(key, offset, length);
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return listAfter(prefix, "", limit);
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int limit) {
        List<Listed> found = new ArrayList<>(real.list(prefix));
        found.removeIf(object -> object.key().compareTo(key) <= 0);
        crowds.forEach((slots, present) -> {
            if (slots.startsWith(prefix) || prefix.startsWith(slots)) {
                addCrowd(slots, present, prefix, key, limit, found);
            }
        });
        List<Listed> listed = found.stream()
                .sorted(Comparator.comparing(Listed::key))
                .limit(limit)
                .toList();
        long requests = Math.max(1, Math.ceilDiv(listed.size(), KEYS_IN_A_LISTING));
        listings.addAndGet(requests);
        LockSupport.parkNanos(forAListing.toNanos() * requests);
        return listed;
    }

    private static void addCrowd(
            String slots, BitSet present, String prefix, String after, int limit, List<Listed> found) {
        int from = 0;
        if (after.startsWith(slots)) {
            from = Integer.parseInt(after.substring(slots.length())) + 1;
        } else if (after.compareTo(slots) > 0) {
            return;
        } else if (prefix.startsWith(slots)) {
            from = Integer.parseInt(Strings.padEnd(prefix.substring(slots.length()), 12, '0'));
        }
        int left = limit;
        for (int next = present.nextSetBit(from); next >= 0 && left-- > 0; next = present.nextSetBit(next + 1)) {
            String key = slot(slots, next);
            if (!key.startsWith(prefix)) {
                return;
            }
            found.add(new Listed(key, SLOT_BYTES));
        }
    }

    @Override
    public void delete(String key) {
        if (!allowsDelete.getAsBoolean()) {
            throw new StoreUnavailable(StoreUnavailable.Kind.THROTTLED, "the store answered 503 SlowDown", null);
        }
        LockSupport.parkNanos(forAnyOther.toNanos());
        deletes.incrementAndGet();
        real.delete(key);
        int number = key.lastIndexOf('/') + 1;
        BitSet present = crowds.get(key.substring(0, number));
        if (present != null) {
            synchronized (this) {
                present.clear(Integer.parseInt(key.substring(number)));
            }
        }
    }

    @Override
    public void close() {}
}
