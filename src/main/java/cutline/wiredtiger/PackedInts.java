package cutline.wiredtiger;

import java.util.Arrays;

/** Integers that are not negative, in 1 to 9 bytes that sort as the numbers do. An instance reads them in turn. */
final class PackedInts {
    static final int MAX_BYTES = 9;

    private static final int ONE_BYTE_MARK = 0x80;
    private static final int TWO_BYTE_MARK = 0xc0;
    private static final int LONG_MARK = 0xe0;
    private static final int TWO_BYTES_FROM = 1 << 6;
    private static final int LONG_FROM = TWO_BYTES_FROM + (1 << 13);

    byte[] bytes;
    int position;

    PackedInts(byte[] bytes, int position) {
        this.bytes = bytes;
        this.position = position;
    }

    /** Returns the offset after it. */
    static int put(byte[] bytes, int offset, long value) {
        if (value < TWO_BYTES_FROM) {
            bytes[offset] = (byte) (ONE_BYTE_MARK | value);
            return offset + 1;
        }
        if (value < LONG_FROM) {
            bytes[offset] = (byte) (TWO_BYTE_MARK | (value - TWO_BYTES_FROM) >> 8);
            bytes[offset + 1] = (byte) (value - TWO_BYTES_FROM);
            return offset + 2;
        }
        long rest = value - LONG_FROM;
        // Even a rest of zero takes a byte.
        int width = Long.BYTES - Long.numberOfLeadingZeros(rest | 1) / Byte.SIZE;
        bytes[offset] = (byte) (LONG_MARK | width);
        for (int i = width; i > 0; i--, rest >>>= Byte.SIZE) {
            bytes[offset + i] = (byte) rest;
        }
        return offset + 1 + width;
    }

    /** With its length. Returns the offset after it. */
    static int putBytes(byte[] bytes, int offset, byte[] value) {
        int start = put(bytes, offset, value.length);
        System.arraycopy(value, 0, bytes, start, value.length);
        return start + value.length;
    }

    byte[] nextBytes() {
        int length = nextLength();
        position += length;
        return Arrays.copyOfRange(bytes, position - length, position);
    }

    int nextByte() {
        return bytes[position++] & 0xff;
    }

    long next() {
        int first = nextByte();
        if (first >= ONE_BYTE_MARK && first < TWO_BYTE_MARK) {
            return (long) first - ONE_BYTE_MARK;
        }
        if (first >= TWO_BYTE_MARK && first < LONG_MARK) {
            return (long) TWO_BYTES_FROM + ((first - TWO_BYTE_MARK) << 8 | nextByte());
        }
        if (first < LONG_MARK || first > LONG_MARK + Long.BYTES) {
            throw new Malformed("a packed integer begins with byte " + first);
        }
        long rest = 0;
        for (int i = LONG_MARK; i < first; i++) {
            rest = rest << Byte.SIZE | nextByte();
        }
        return LONG_FROM + rest;
    }

    int nextLength() {
        long length = next();
        if (length < 0 || length > Blocks.MAX_BYTES) {
            throw new Malformed("a length of " + Long.toUnsignedString(length));
        }
        return (int) length;
    }
}
