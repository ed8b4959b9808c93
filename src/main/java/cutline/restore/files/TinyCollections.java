package cutline.restore.files;

import cutline.base.Parallel;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * Leaves a crowd of tiny collections to a load. Each table that is written has to be swapped in and then opened, on one
 * member after another, which takes longer than inserting a few documents. See journal/many-small-collections.md.
 */
public final class TinyCollections {
    static final long TINY_BYTES = 256 << 10;

    /** So few cost about a second, and a restore of only them still goes by files, as it was asked to. Of more, none is written. */
    static final int MOST_WRITTEN = 100;

    private static final int SIZED_AT_ONCE = 16;

    private TinyCollections() {}

    /** Those of one group's {@code collections} that are worth writing, in their order. */
    public static <T> List<T> worthWriting(List<T> collections, Function<T, Long> bytes) {
        if (collections.size() <= MOST_WRITTEN) {
            return collections;
        }
        Iterator<Long> sizes = Parallel.map(SIZED_AT_ONCE, collections, bytes).iterator();
        List<T> larger = new ArrayList<>();
        for (T collection : collections) {
            if (sizes.next() >= TINY_BYTES) {
                larger.add(collection);
            }
        }
        return collections.size() - larger.size() > MOST_WRITTEN ? larger : collections;
    }
}
