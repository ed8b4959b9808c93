package cutline.run;

import cutline.base.Damaged;
import java.util.Arrays;

/** Reads what {@link ByteOutput} wrote. It trusts no length: whatever does not fit is reported as damage. */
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

    byte[] array() {
        return bytes;
    }

    /** Call it only once all the bytes are read. */
    void release() {
        bytes = NOTHING;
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

    /** Passes over {@code length} bytes, and returns where they start. */
    int skip(int length) {
        require(length <= remaining(), "a value runs past the end");
        position += length;
        return position - length;
    }

    byte[] string() {
        int start = skip(atMost(Integer.MAX_VALUE));
        return Arrays.copyOfRange(bytes, start, position);
    }

    Key key() {
        byte[] key = string();
        require(key.length >= Key.UUID_BYTES, "a key is too short");
        return new Key(key);
    }

    void require(boolean holds, String problem) {
        if (!holds) {
            throw new Damaged(object, problem);
        }
    }
}
