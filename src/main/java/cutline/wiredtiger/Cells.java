package cutline.wiredtiger;

import cutline.base.ShortBytes;

/**
 * The cells of a page: keys, values and children's addresses. The static methods write one and return the offset after
 * it. An instance reads a page's cells in turn, and knows the kinds that only the server writes as well.
 */
final class Cells {
    /** The most that a cell takes besides its contents. */
    static final int MAX_OVERHEAD = 2 + PackedInts.MAX_BYTES;

    static final int MAX_PREFIX = 255;

    enum Kind {
        KEY,
        VALUE,
        /** The contents are the address of a block that holds the key. */
        OVERFLOW_KEY,
        OVERFLOW_VALUE,
        CHILD,
        /** A leaf whose entries were all deleted at once. */
        TRUNCATED_CHILD
    }

    /** Contents shorter than this have their length in the cell's first byte, above one of the three short types. */
    private static final int SHORT_LIMIT = 64;

    private static final int SHORT_KEY = 1;
    private static final int SHORT_PREFIXED_KEY = 2;
    private static final int SHORT_VALUE = 3;

    private static final int TRUNCATED_LEAF = 0x00;
    private static final int INTERNAL_CHILD = 0x10;
    private static final int LEAF_WITH_OVERFLOW = 0x20;
    private static final int LEAF_CHILD = 0x30;
    private static final int LONG_KEY = 0x50;
    private static final int OVERFLOW_KEY = 0x60;
    private static final int LONG_PREFIXED_KEY = 0x70;
    private static final int LONG_VALUE = 0x80;
    private static final int OVERFLOW_VALUE = 0xa0;

    private static final int TYPE_BITS = 0xf0;
    private static final int HAS_REPEAT_COUNT = 0x04;
    private static final int HAS_TIMES = 0x08;
    /** Each of these bits of the byte after the first announces one packed time or transaction id. */
    private static final int TIME_FIELDS = 0x7e;

    private static final int STOP_FIELDS = 0x50;
    private static final int TRUNCATION_FIELDS = 3;

    private final PackedInts in;
    private final int end;
    private int left;

    Kind kind = Kind.KEY;
    int prefix;
    int offset;
    int length;
    /** Of a value: it was deleted, and is kept only for reads of the past. */
    boolean stopped;

    Cells(byte[] page) {
        in = new PackedInts(page, Blocks.HEADER_BYTES);
        end = Blocks.pageBytes(page);
        left = Blocks.cells(page);
    }

    static int putKey(byte[] page, int at, byte[] key, int offset, int length, int prefix) {
        int rest = length - prefix;
        int next = at;
        if (rest < SHORT_LIMIT) {
            page[next++] = (byte) (rest << 2 | (prefix == 0 ? SHORT_KEY : SHORT_PREFIXED_KEY));
        } else {
            page[next++] = (byte) (prefix == 0 ? LONG_KEY : LONG_PREFIXED_KEY);
        }
        if (prefix != 0) {
            page[next++] = (byte) prefix;
        }
        if (rest >= SHORT_LIMIT) {
            next = PackedInts.put(page, next, rest - SHORT_LIMIT);
        }
        ShortBytes.append(key, offset + prefix, page, next, rest);
        return next + rest;
    }

    static int putValue(byte[] page, int at, byte[] value, int offset, int length) {
        int next = at + 1;
        if (length < SHORT_LIMIT) {
            page[at] = (byte) (length << 2 | SHORT_VALUE);
        } else {
            page[at] = (byte) LONG_VALUE;
            next = PackedInts.put(page, next, length - SHORT_LIMIT);
        }
        ShortBytes.append(value, offset, page, next, length);
        return next + length;
    }

    static int putChild(byte[] page, int at, BlockAddress child, boolean leaf) {
        page[at] = (byte) (leaf ? LEAF_CHILD : INTERNAL_CHILD);
        // An address is so short that its length takes one byte.
        int next = child.put(page, at + 2);
        PackedInts.put(page, at + 1, next - at - 2);
        return next;
    }

    boolean next() {
        if (left == 0) {
            return false;
        }
        left--;
        int first = in.nextByte();
        int shortType = first & 3;
        stopped = false;
        if (shortType == 0) {
            readLong(first);
        } else {
            kind = shortType == SHORT_VALUE ? Kind.VALUE : Kind.KEY;
            prefix = shortType == SHORT_PREFIXED_KEY ? in.nextByte() : 0;
            length = first >> 2;
        }
        offset = in.position;
        in.position += length;
        if (in.position > end || (left == 0 && in.position != end)) {
            throw new Malformed("a page's cells do not end where the page does");
        }
        return true;
    }

    BlockAddress address() {
        return BlockAddress.require(new PackedInts(in.bytes, offset));
    }

    private void readLong(int first) {
        int type = first & TYPE_BITS;
        kind = switch (type) {
            case LONG_KEY, LONG_PREFIXED_KEY -> Kind.KEY;
            case LONG_VALUE -> Kind.VALUE;
            case OVERFLOW_KEY -> Kind.OVERFLOW_KEY;
            case OVERFLOW_VALUE -> Kind.OVERFLOW_VALUE;
            case INTERNAL_CHILD, LEAF_WITH_OVERFLOW, LEAF_CHILD -> Kind.CHILD;
            case TRUNCATED_LEAF -> Kind.TRUNCATED_CHILD;
            default -> throw new Malformed("a cell has the unknown type " + first);
        };
        prefix = type == LONG_PREFIXED_KEY ? in.nextByte() : 0;
        boolean hasTimes = (first & HAS_TIMES) != 0;
        if (hasTimes) {
            int fields = in.nextByte();
            if (fields > Byte.MAX_VALUE) {
                throw new Malformed("a cell has unknown times: " + fields);
            }
            stopped = (fields & STOP_FIELDS) != 0;
            skip(Integer.bitCount(fields & TIME_FIELDS));
        }
        if (kind == Kind.TRUNCATED_CHILD && (Blocks.flags(in.bytes) & Blocks.HAS_TRUNCATION_TIMES) != 0) {
            skip(TRUNCATION_FIELDS);
        }
        if ((first & HAS_REPEAT_COUNT) != 0 && in.next() > 1) {
            throw new Malformed("a cell repeats, as only a column store's do");
        }
        // A cell that could have been short is known to be longer, and stores only by how much.
        boolean couldBeShort = kind == Kind.KEY || (kind == Kind.VALUE && !hasTimes);
        length = in.nextLength() + (couldBeShort ? SHORT_LIMIT : 0);
    }

    private void skip(int integers) {
        for (int i = 0; i < integers; i++) {
            in.next();
        }
    }
}
