package cutline.store;

import cutline.base.Damaged;
import cutline.base.Parallel;
import cutline.base.Refused;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What Cutline needs of a store. Keys are relative to the store's prefix, and no key is a folder of another. Reads and
 * listings see every write that has been answered. Any call may throw {@link StoreUnavailable}; after a write, that
 * means its outcome is unknown.
 */
public interface ObjectStore extends AutoCloseable {
    int SIDE_BY_SIDE_CALLS = 64;
    int READS_BEFORE_BELIEF = 3;
    int KEYS_IN_A_LISTING = 1000;

    /** False means the key was taken, perhaps by an earlier try of this same call. Most callers want {@link #create}. */
    boolean putIfAbsent(String key, byte[] bytes);

    Optional<byte[]> get(String key);

    /** Throws {@link MissingObject} if there is no such key. The result is shorter only where the object ends. */
    byte[] getRange(String key, long offset, int length);

    /** The first {@code limit} objects under {@code prefix}, in key order. */
    List<Listed> list(String prefix, int limit);

    /** Deleting a key reopens it to a stale writer. A key that is absent is no error. */
    void delete(String key);

    @Override
    void close();

    default List<Listed> list(String prefix) {
        return list(prefix, Integer.MAX_VALUE);
    }

    /** The first {@code limit} objects under {@code prefix} whose keys are after {@code key}. A store of any size overrides it. */
    default List<Listed> listAfter(String prefix, String key, int limit) {
        return list(prefix).stream()
                .filter(object -> object.key().compareTo(key) > 0)
                .limit(limit)
                .toList();
    }

    /** Everything under {@code prefix}, in key order, holding one request's worth at a time. */
    default void forEachUnder(String prefix, Consumer<Listed> action) {
        List<Listed> page = list(prefix, KEYS_IN_A_LISTING);
        page.forEach(action);
        while (page.size() == KEYS_IN_A_LISTING) {
            page = listAfter(prefix, page.getLast().key(), KEYS_IN_A_LISTING);
            page.forEach(action);
        }
    }

    default byte[] require(String key) {
        return get(key).orElseThrow(() -> new MissingObject(key));
    }

    /** True if the key now holds exactly {@code bytes}. It reads back after a refusal, as a reply may have been lost. */
    default boolean create(String key, byte[] bytes) {
        return putIfAbsent(key, bytes)
                || get(key).filter(held -> Arrays.equals(held, bytes)).isPresent();
    }

    /**
     * Runs {@code reading}, which reads an object that should be there and checks it. A reply can be wrong while the object
     * is sound, so a bad one is read again. A changed bit can also look like a wrong key.
     */
    default <R> R reread(Supplier<R> reading) {
        for (int reads = 1; reads < READS_BEFORE_BELIEF; reads++) {
            try {
                return reading.get();
            } catch (Damaged | MissingObject | Refused doubtful) {
                forgetReplies();
            }
        }
        return reading.get();
    }

    /** Whether the store has lately throttled many of this process's requests. It sends none. */
    default boolean isThrottling() {
        return false;
    }

    /** For a store that remembers what it has read. */
    default void forgetReplies() {}

    /** Runs calls to this store side by side, and returns their results in order. */
    default <T, R> List<R> each(Collection<T> items, Function<T, R> call) {
        return Parallel.map(SIDE_BY_SIDE_CALLS, items, call);
    }

    /** Starts calls to this store whose result is wanted later. A store that must stay on one thread runs them at once. */
    default <R> Future<R> ahead(Supplier<R> calls) {
        FutureTask<R> task = new FutureTask<>(calls::get);
        Thread.startVirtualThread(task);
        return task;
    }

    /**
     * @param size what the store holds, which is 0 only for an empty object
     * @param writtenAt by the store's own clock, if it says
     */
    record Listed(String key, long size, @Nullable Instant writtenAt) {
        public Listed(String key, long size) {
            this(key, size, null);
        }
    }
}
