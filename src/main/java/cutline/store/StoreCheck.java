package cutline.store;

import cutline.base.Refused;
import cutline.store.ObjectStore.Listed;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Tries out a store before anything is trusted to it. */
public final class StoreCheck {
    private static final String FOLDER = "probe/";
    private static final int SORTED_KEYS = 6;
    private static final byte[] FIRST = {1};
    private static final byte[] SECOND = {2};

    private StoreCheck() {}

    /** Writes one key twice, and throws {@link Refused} unless the first write stands. It leaves nothing behind. */
    public static void requireConditionalWrites(ObjectStore store) {
        String key = FOLDER + UUID.randomUUID();
        boolean firstStands =
                store.create(key, FIRST) && !store.putIfAbsent(key, SECOND) && Arrays.equals(store.require(key), FIRST);
        boolean listed = !store.list(key, 1).isEmpty();
        store.delete(key);
        if (!firstStands) {
            throw new Refused("this store ignores If-None-Match, so a stalled agent could overwrite a backup."
                    + " Use a store with conditional writes, such as Amazon S3 or 'cutline store serve'.");
        }
        if (!listed) {
            throw new Refused("this store did not list an object that it had just accepted."
                    + " Use a store with consistent listings, such as Amazon S3 or 'cutline store serve'.");
        }
        requireSortedListings(store, key + "-");
    }

    /** The first key listed is taken for the end of a chain. Amazon's directory buckets list in no order. */
    private static void requireSortedListings(ObjectStore store, String prefix) {
        List<String> keys = IntStream.range(0, SORTED_KEYS)
                .mapToObj(number -> prefix + number)
                .toList();
        store.each(keys, key -> store.create(key, FIRST));
        List<String> listed = store.list(prefix).stream().map(Listed::key).toList();
        store.each(keys, key -> {
            store.delete(key);
            return key;
        });
        if (!listed.equals(keys)) {
            throw new Refused("this store does not list objects in key order, so old records would pass for the newest."
                    + " Use a general purpose bucket of Amazon S3, or 'cutline store serve'.");
        }
    }
}
