package cutline.store;

import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.store.ObjectStore.Listed;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;

/** Tries out a store before anything is trusted to it. */
public final class StoreCheck {
    public static final String FOLDER = "probe/";
    private static final int SORTED_KEYS = 6;
    private static final int RACES = 8;
    private static final int RACERS = 8;
    /** Enough that the uploads overlap. */
    private static final int RACED_BYTES = 64 << 10;

    private static final byte[] FIRST = {1};
    private static final byte[] SECOND = {2};

    private StoreCheck() {}

    /** Throws {@link Refused} unless the first write to a key stands, in turn or in a race. It leaves nothing behind. */
    public static void requireConditionalWrites(ObjectStore store) {
        String key = FOLDER + UUID.randomUUID();
        boolean firstStands =
                store.create(key, FIRST) && !store.putIfAbsent(key, SECOND) && Arrays.equals(store.require(key), FIRST);
        boolean listed = !store.list(key, 1).isEmpty();
        String folder = FOLDER.substring(0, FOLDER.length() - 1);
        boolean listsFolders = store.list(folder, 1).stream().map(Listed::key).anyMatch(folder::equals);
        store.delete(key);
        if (listsFolders) {
            throw new Refused(
                    "this store lists folders as objects. On Azure, use an account with no hierarchical namespace.");
        }
        if (!firstStands) {
            throw new Refused("this store ignores If-None-Match, so a stalled agent could overwrite a backup."
                    + " Use a store with conditional writes, such as Amazon S3 or 'cutline store serve'.");
        }
        if (!listed) {
            throw new Refused("this store did not list an object that it had just accepted."
                    + " Use a store with consistent listings, such as Amazon S3 or 'cutline store serve'.");
        }
        requireSortedListings(store, key + "-");
        IntStream.range(0, RACES).forEach(race -> requireOneWinner(store, key + "-race-" + race));
    }

    /** Some stores look for the key first and write afterwards, which only writers at the same moment can show. */
    private static void requireOneWinner(ObjectStore store, String key) {
        Phaser start = new Phaser(RACERS);
        List<Boolean> won =
                Parallel.map(RACERS, IntStream.range(0, RACERS).boxed().toList(), racer -> {
                    byte[] bytes = new byte[RACED_BYTES];
                    bytes[0] = racer.byteValue();
                    start.arriveAndAwaitAdvance();
                    return store.create(key, bytes);
                });
        byte kept = store.require(key)[0];
        store.delete(key);
        if (Collections.frequency(won, true) != 1 || won.indexOf(true) != kept) {
            throw new Refused("this store let several writers create one object at the same moment, so two agents"
                    + " could both hold one job. Use a store whose conditional writes are atomic, such as Amazon S3"
                    + " or 'cutline store serve'.");
        }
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

    /** It writes only to {@code copy}. */
    public static void requireApart(ObjectStore copy, ObjectStore source) {
        if (areOne(copy, source)) {
            throw new Refused("--to is the store itself, at another address; give another bucket or prefix");
        }
    }

    /** Whether two addresses lead to one store. It writes only to {@code written}. */
    private static boolean areOne(ObjectStore written, ObjectStore read) {
        String key = FOLDER + UUID.randomUUID();
        written.putIfAbsent(key, new byte[0]);
        try {
            return !read.list(key, 1).isEmpty();
        } finally {
            written.delete(key);
        }
    }
}
