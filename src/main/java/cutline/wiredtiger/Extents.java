package cutline.wiredtiger;

import java.util.ArrayList;
import java.util.List;

/** Some ranges of a table file, in order, as a checkpoint lists those in use and those that are free. */
final class Extents {
    private static final int MAGIC = 71_002;

    private final List<Extent> extents = new ArrayList<>();

    private record Extent(long start, long end) {}

    /** It comes after all the others, and is joined to a neighbour. */
    void add(long start, long end) {
        if (start < end) {
            boolean joins = !extents.isEmpty() && extents.getLast().end() == start;
            extents.add(new Extent(joins ? extents.removeLast().start() : start, end));
        }
    }

    /** What lies between the file's header and the end of the last, and is in none. */
    Extents gaps() {
        Extents gaps = new Extents();
        long passed = Blocks.UNIT;
        for (Extent extent : extents) {
            gaps.add(passed, extent.start());
            passed = extent.end();
        }
        return gaps;
    }

    long bytes() {
        return extents.stream()
                .mapToLong(extent -> extent.end() - extent.start())
                .sum();
    }

    /** It is still to be sealed. */
    byte[] toPage() {
        byte[] page = new byte[Blocks.padded(Blocks.HEADER_BYTES + 2 * (extents.size() + 2) * PackedInts.MAX_BYTES)];
        int length = putPair(page, Blocks.HEADER_BYTES, MAGIC, 0);
        for (Extent extent : extents) {
            length = putPair(page, length, extent.start(), extent.end() - extent.start());
        }
        length = putPair(page, length, 0, 0);
        Blocks.putHeader(page, length, Blocks.EXTENT_LIST, 0, length - Blocks.HEADER_BYTES, 0);
        return page;
    }

    /** The total size of the extents in such a page. */
    static long bytesListedIn(byte[] page) {
        PackedInts in = new PackedInts(page, Blocks.HEADER_BYTES);
        if (Blocks.type(page) != Blocks.EXTENT_LIST || in.next() != MAGIC || in.next() != 0) {
            throw new Malformed("the extent list has an unknown format");
        }
        long bytes = 0;
        while (in.next() != 0) {
            bytes += in.next();
        }
        return bytes;
    }

    private static int putPair(byte[] page, int at, long first, long second) {
        return PackedInts.put(page, PackedInts.put(page, at, first), second);
    }
}
