package cutline.wiredtiger;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A block is a page as it lies on disk: a header, then cells, perhaps compressed, padded to whole units. */
final class Blocks {
    static final int UNIT = 4096;
    static final int HEADER_BYTES = 40;
    /** Far above any real page. It keeps a damaged length from exhausting memory. */
    static final int MAX_BYTES = 512 << 20;

    static final int EXTENT_LIST = 1;
    static final int OVERFLOW = 5;
    static final int INTERNAL = 6;
    static final int LEAF = 7;

    static final int COMPRESSED = 0x01;
    static final int ALL_VALUES_EMPTY = 0x02;
    static final int NO_VALUE_EMPTY = 0x04;
    static final int HAS_TRUNCATION_TIMES = 0x20;

    private static final int KNOWN_FLAGS = COMPRESSED | ALL_VALUES_EMPTY | NO_VALUE_EMPTY | HAS_TRUNCATION_TIMES;

    private static final int GENERATION_AT = 8;
    private static final int PAGE_BYTES_AT = 16;
    private static final int CELLS_AT = 20;
    private static final int TYPE_AT = 24;
    private static final int FLAGS_AT = 25;
    private static final int VERSION_AT = 27;
    private static final int SIZE_AT = 28;
    private static final int CHECKSUM_AT = 32;
    private static final int COVERAGE_AT = 36;
    private static final int VERSION = 1;
    private static final int COVERS_ALL = 1;

    /** A compressed block keeps this much of its page plain. The length of the compressed rest comes next. */
    private static final int PLAIN_BYTES = 64;

    private static final int COMPRESSED_AT = PLAIN_BYTES + Long.BYTES;

    private static final int FILE_MAGIC = 120_897;
    private static final int FILE_VERSION = 1;

    private Blocks() {}

    static int padded(int bytes) {
        return (bytes + UNIT - 1) & -UNIT;
    }

    /** The first unit of every table file. */
    static byte[] fileHeader() {
        byte[] header = new byte[UNIT];
        Bytes.putInt(header, 0, FILE_MAGIC);
        Bytes.putInt(header, 4, FILE_VERSION);
        Bytes.putInt(header, 8, checksum(header, UNIT));
        return header;
    }

    static void putHeader(byte[] page, int length, int type, int flags, int cells, long generation) {
        Arrays.fill(page, 0, HEADER_BYTES, (byte) 0);
        Bytes.putLong(page, GENERATION_AT, generation);
        Bytes.putInt(page, PAGE_BYTES_AT, length);
        Bytes.putInt(page, CELLS_AT, cells);
        page[TYPE_AT] = (byte) type;
        page[FLAGS_AT] = (byte) flags;
        page[VERSION_AT] = VERSION;
        page[COVERAGE_AT] = COVERS_ALL;
    }

    /** What {@link #compress} may need for a page of this length. */
    static int compressedBound(int length) {
        return padded(COMPRESSED_AT + length + length / 6 + 64);
    }

    /** Returns the length in {@code block}, or 0 if compressing saves no unit. */
    static int compress(byte[] page, int length, Compressor compressor, byte[] block) {
        if (compressor == Compressor.NONE || length <= UNIT) {
            return 0;
        }
        int compressed = compressor.compress(page, PLAIN_BYTES, length - PLAIN_BYTES, block, COMPRESSED_AT);
        if (padded(COMPRESSED_AT + compressed) >= padded(length)) {
            return 0;
        }
        System.arraycopy(page, 0, block, 0, PLAIN_BYTES);
        Bytes.putLong(block, PLAIN_BYTES, compressed);
        block[FLAGS_AT] |= COMPRESSED;
        return COMPRESSED_AT + compressed;
    }

    /** Pads a block in place, and gives it its size and checksum. */
    static BlockAddress seal(byte[] block, int length, long offset) {
        int size = padded(length);
        Arrays.fill(block, length, size, (byte) 0);
        Bytes.putInt(block, SIZE_AT, size);
        int checksum = checksum(block, size);
        Bytes.putInt(block, CHECKSUM_AT, checksum);
        return new BlockAddress(offset, size, checksum);
    }

    /** Whether these are the bytes that the address names. It clears their checksum field. */
    static boolean hasChecksumOf(byte[] block, BlockAddress address) {
        int stored = Bytes.getInt(block, CHECKSUM_AT);
        Bytes.putInt(block, CHECKSUM_AT, 0);
        return stored == address.checksum()
                && Bytes.getInt(block, SIZE_AT) == address.size()
                && checksum(block, address.size()) == stored;
    }

    /** The same for a block that lies at {@code at} in a buffer, which stays as it is. */
    static boolean hasChecksumOf(ByteBuffer buffer, int at, BlockAddress address) {
        ByteBuffer block = buffer.slice(at, address.size()).order(ByteOrder.LITTLE_ENDIAN);
        CRC32C checksum = new CRC32C();
        checksum.update(block.slice(0, CHECKSUM_AT));
        checksum.update(new byte[Integer.BYTES]);
        checksum.update(block.position(CHECKSUM_AT + Integer.BYTES));
        return block.getInt(CHECKSUM_AT) == address.checksum()
                && block.getInt(SIZE_AT) == address.size()
                && (int) checksum.getValue() == address.checksum();
    }

    /** Requires {@link #hasChecksumOf}, and a format that we know. */
    static void check(byte[] block, BlockAddress address) {
        if (!hasChecksumOf(block, address)) {
            throw new Malformed("the block at " + address.offset() + " fails its checksum");
        }
        if ((flags(block) & ~KNOWN_FLAGS) != 0 || (block[VERSION_AT] & 0xff) > VERSION) {
            throw new Malformed("the block at " + address.offset() + " is encrypted, or has an unknown format");
        }
        int limit = isCompressed(block) ? MAX_BYTES : address.size();
        if (type(block) != EXTENT_LIST && (pageBytes(block) < HEADER_BYTES || pageBytes(block) > limit)) {
            throw new Malformed("the block at " + address.offset() + " has a page of " + pageBytes(block) + " bytes");
        }
    }

    /** {@code page} must have room for {@link #pageBytes}. */
    static void decompress(byte[] block, int size, Compressor compressor, byte[] page) {
        long compressed = Bytes.getLong(block, PLAIN_BYTES);
        if (compressed < 0 || compressed > size - COMPRESSED_AT || pageBytes(block) < PLAIN_BYTES) {
            throw new Malformed("a compressed page has a wrong length");
        }
        System.arraycopy(block, 0, page, 0, PLAIN_BYTES);
        compressor.decompress(
                block, COMPRESSED_AT, (int) compressed, page, PLAIN_BYTES, pageBytes(block) - PLAIN_BYTES);
    }

    static boolean isCompressed(byte[] block) {
        return (flags(block) & COMPRESSED) != 0;
    }

    static long generation(byte[] page) {
        return Bytes.getLong(page, GENERATION_AT);
    }

    /** Before compression, and with the header. */
    static int pageBytes(byte[] page) {
        return Bytes.getInt(page, PAGE_BYTES_AT);
    }

    /** For a page that has no cells, the length of its contents. */
    static int cells(byte[] page) {
        return Bytes.getInt(page, CELLS_AT);
    }

    static int type(byte[] page) {
        return page[TYPE_AT];
    }

    static int flags(byte[] page) {
        return page[FLAGS_AT] & 0xff;
    }

    static int checksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
