package cutline.run;

import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * How a reader cuts its ranges into pieces.
 *
 * @param bytesEach the size at which it ends a piece
 * @param points keys at which it does so anyway. Unlike the end of a range, they part no request
 */
public record Cutting(long bytesEach, NavigableSet<Key> points) {
    public static Cutting every(long bytes) {
        return new Cutting(bytes, Collections.emptyNavigableSet());
    }

    /** The ranges into which the points alone cut {@code range}. */
    public List<KeyRange> atPoints(KeyRange range) {
        return range.cutAt(points.tailSet(range.from(), false).stream()
                .takeWhile(range::contains)
                .toList());
    }

    /** The first point after the start of {@code range}, if that lies inside it. */
    @Nullable
    Key firstPointIn(KeyRange range) {
        Key point = points.higher(range.from());
        return point != null && range.contains(point) ? point : null;
    }
}
