package cutline.log;

import com.google.common.primitives.Longs;
import cutline.base.ClusterTime;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Spills;
import cutline.run.Version;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sorts one slice, through local files if it exceeds its memory. Small versions are packed into pages: they live until the slice is
 * stored, and the collector would copy five objects for each.
 */
final class SliceSorter implements AutoCloseable {
    private final long memoryBytes;
    private final Spills spills = new Spills();
    private Held held = new Held();

    SliceSorter(long memoryBytes) {
        this.memoryBytes = memoryBytes;
    }

    void add(Version version) {
        held.add(version);
        if (held.bytes > memoryBytes) {
            spills.add(takeHeld());
        }
    }

    /** Everything added so far, without exact duplicates. */
    Cursor<Version> sorted() {
        return Cursor.merge(List.of(spills.merged(), takeHeld()));
    }

    @Override
    public void close() {
        spills.close();
    }

    private Cursor<Version> takeHeld() {
        Held full = held;
        held = new Held();
        return full.sorted();
    }

    /** A place is a page's number and an offset in it, or the complement of an index into {@code large}. */
    private static final class Held {
        private static final int PAGE_BYTES = 64 << 10;
        private static final int MOST_PACKED_BYTES = 512;
        /** The lengths of key and body, the time, the ordinal and the kind. */
        private static final int HEAD_BYTES = 2 * Short.BYTES + 2 * Long.BYTES + 1;
        /** A place while it is sorted, and for a large version its objects. */
        private static final int PLACE_BYTES = 40;

        private static final int OBJECT_BYTES = 100;
        private static final List<Version.Kind> KINDS = List.of(Version.Kind.values());

        private final List<ByteBuffer> pages = new ArrayList<>();
        private final List<@Nullable Version> large = new ArrayList<>();
        private long[] places = new long[16];
        private int count;
        private long bytes;

        void add(Version version) {
            if (count == places.length) {
                places = Arrays.copyOf(places, 2 * count);
            }
            int length = version.key().bytes().length + version.body().length;
            if (length <= MOST_PACKED_BYTES) {
                places[count++] = pack(version, HEAD_BYTES + length);
                bytes += PLACE_BYTES + HEAD_BYTES + length;
            } else {
                places[count++] = ~large.size();
                large.add(version);
                bytes += PLACE_BYTES + OBJECT_BYTES + length;
            }
        }

        Cursor<Version> sorted() {
            List<Long> order = Longs.asList(places).subList(0, count);
            order.sort(this::compare);
            return Cursor.of(order).map(this::take);
        }

        private long pack(Version version, int length) {
            if (pages.isEmpty() || pages.getLast().remaining() < length) {
                pages.add(ByteBuffer.allocate(PAGE_BYTES));
            }
            ByteBuffer page = pages.getLast();
            long place = (long) (pages.size() - 1) * PAGE_BYTES + page.position();
            page.putShort((short) version.key().bytes().length)
                    .putShort((short) version.body().length)
                    .putLong(version.time().value())
                    .putLong(version.ordinal())
                    .put((byte) KINDS.indexOf(version.kind()))
                    .put(version.key().bytes())
                    .put(version.body());
            return place;
        }

        private int compare(long one, long other) {
            int order = 0;
            if (one >= 0 && other >= 0) {
                int from = offsetOf(one) + HEAD_BYTES;
                int otherFrom = offsetOf(other) + HEAD_BYTES;
                order = Arrays.compareUnsigned(
                        pageOf(one).array(),
                        from,
                        from + keyLength(one),
                        pageOf(other).array(),
                        otherFrom,
                        otherFrom + keyLength(other));
                order = order != 0 ? order : timeAt(one).compareTo(timeAt(other));
            }
            return order != 0 ? order : at(one).compareTo(at(other));
        }

        /** A large one is let go, so that a slice shrinks as it is stored. */
        private Version take(long place) {
            return place < 0 ? Objects.requireNonNull(large.set((int) ~place, null)) : at(place);
        }

        private Version at(long place) {
            if (place < 0) {
                return Objects.requireNonNull(large.get((int) ~place));
            }
            ByteBuffer page = pageOf(place);
            int head = offsetOf(place);
            int key = head + HEAD_BYTES;
            return new Version(
                    new Key(copyOf(page, key, keyLength(place))),
                    timeAt(place),
                    page.getLong(head + 2 * Short.BYTES + Long.BYTES),
                    KINDS.get(page.get(key - 1)),
                    copyOf(page, key + keyLength(place), page.getShort(head + Short.BYTES)));
        }

        private static byte[] copyOf(ByteBuffer page, int from, int length) {
            byte[] copy = new byte[length];
            page.get(from, copy);
            return copy;
        }

        private ClusterTime timeAt(long place) {
            return new ClusterTime(pageOf(place).getLong(offsetOf(place) + 2 * Short.BYTES));
        }

        private int keyLength(long place) {
            return pageOf(place).getShort(offsetOf(place));
        }

        private ByteBuffer pageOf(long place) {
            return pages.get((int) (place / PAGE_BYTES));
        }

        private static int offsetOf(long place) {
            return (int) (place % PAGE_BYTES);
        }
    }
}
