package cutline.run;

import cutline.base.Damaged;
import java.util.Arrays;

/** Reads what {@link Output} wrote. It trusts no length: whatever does not fit is reported as damage. */
final class Input {
    private static final byte[] NOTHING = {};

    private final String object;
    private byte[] bytes;
    private final int end;
    private int position;

    Input(String object, byte[] bytes, int from, int end) {
        this.object = object;
        this.bytes = bytes;
        this.position = from;
        this.end = end;
    }

    int remaining() {
        return end - position;
    }

    /** Lets go of the bytes once all are read, as a block may be as large as the largest document. */
    void releaseIfRead() {
        if (position == end) {
            bytes = NOTHING;
        }
    }

    long varint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && position < end; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new Damaged(object, "a number has no end");
    }

    int atMost(int limit) {
        long value = varint();
        require(value >= 0 && value <= limit, "a number is out of range");
        return (int) value;
    }

    byte[] string() {
        return stringAfter(NOTHING, 0);
    }

    /** A key that starts with the first {@code shared} bytes of {@code previous}. */
    Key key(byte[] previous, int shared) {
        byte[] key = stringAfter(previous, shared);
        require(key.length >= Key.UUID_BYTES, "a key is too short");
        return new Key(key);
    }

    Key key() {
        return key(NOTHING, 0);
    }

    void require(boolean holds, String problem) {
        if (!holds) {
            throw new Damaged(object, problem);
        }
    }

    private byte[] stringAfter(byte[] prefix, int shared) {
        int length = atMost(Integer.MAX_VALUE);
        require(length <= remaining(), "a value runs past the end");
        position += length;
        if (shared == 0) {
            return Arrays.copyOfRange(bytes, position - length, position);
        }
        byte[] string = Arrays.copyOf(prefix, shared + length);
        System.arraycopy(bytes, position - length, string, shared, length);
        return string;
    }
}
