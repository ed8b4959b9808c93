package cutline.image;

import cutline.run.Key;
import cutline.run.KeyRange;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keys that cut a collection into about equal parts, which tell whether some documents are neighbours among its ids. */
record IdQuantiles(UUID collection, List<Key> sorted) {
    private static final int PROBES = 16;
    private static final int MOST_OUTSIDE = PROBES / 4;

    /** Whether most of {@code keys} are in {@code range}. */
    static boolean holdsMost(KeyRange range, List<Key> keys) {
        return probes(keys).filter(key -> !range.contains(key)).count() <= MOST_OUTSIDE;
    }

    /** Three neighbouring parts that hold most of {@code keys}, or null if those are scattered. */
    @Nullable
    KeyRange around(List<Key> keys) {
        int found =
                Collections.binarySearch(sorted, probes(keys).sorted().toList().get(PROBES / 2));
        int next = found < 0 ? -found - 1 : found + 1;
        KeyRange all = KeyRange.of(collection);
        KeyRange range = new KeyRange(
                next < 2 ? all.from() : sorted.get(next - 2),
                next + 1 < sorted.size() ? sorted.get(next + 1) : all.to());
        return sorted.size() >= PROBES && holdsMost(range, keys) ? range : null;
    }

    private static Stream<Key> probes(List<Key> keys) {
        return IntStream.range(0, PROBES).mapToObj(probe -> keys.get(probe * keys.size() / PROBES));
    }
}
