package cutline.restore.staging;

import com.google.common.collect.Ordering;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The order in which a group fills its collections, which are known by their number. */
final class FillOrder {
    private static final int MOST_FIRST = 64;

    private final List<Integer> first;
    private final List<Integer> firstByNumber;

    FillOrder(List<Integer> first) {
        this.first = first;
        this.firstByNumber = Ordering.natural().sortedCopy(first);
    }

    static FillOrder largestFirst(List<Long> sizes) {
        List<Integer> large = IntStream.range(0, sizes.size())
                .filter(collection -> sizes.get(collection) >= FillLimits.SMALL_BYTES)
                .boxed()
                .toList();
        return new FillOrder(
                Ordering.from(Comparator.<Integer, Long>comparing(sizes::get)).greatestOf(large, MOST_FIRST));
    }

    /** These come first, and the rest follow by number. It is saved with the progress, so it is kept short. */
    List<Integer> first() {
        return first;
    }

    int at(int place) {
        if (place < first.size()) {
            return first.get(place);
        }
        int collection = place - first.size();
        for (int taken : firstByNumber) {
            if (taken <= collection) {
                collection++;
            }
        }
        return collection;
    }
}
