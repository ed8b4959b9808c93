package cutline.index;

import cutline.bson.BsonOutput;
import java.util.Arrays;

/**
 * What a key leaves out so that equal values sort together: which numeric type each number had, and whether each text
 * was a string or a symbol. Covered queries read their types from here.
 */
final class TypeBits {
    private static final int HAS_LENGTH = 0x80;

    private byte[] bytes = new byte[Long.BYTES];
    private int count;
    private boolean anySet;

    void clear() {
        if (anySet) {
            Arrays.fill(bytes, 0, Math.min(bytes.length, length()), (byte) 0);
        }
        count = 0;
        anySet = false;
    }

    /** Adds the low {@code width} bits of {@code code}, highest first. Each byte fills from its lowest bit. */
    void add(int code, int width) {
        int start = count;
        count += width;
        if (code == 0) {
            return;
        }
        reserve();
        int pending = Integer.reverse(code) >>> (Integer.SIZE - width) << (start % Byte.SIZE);
        for (int i = start / Byte.SIZE; pending != 0; i++, pending >>>= Byte.SIZE) {
            bytes[i] |= (byte) pending;
            anySet = true;
        }
    }

    /** Nothing if every bit is zero, as it is for ints and strings. */
    void writeTo(BsonOutput out) {
        if (!anySet) {
            return;
        }
        reserve();
        int length = length();
        if (length >= HAS_LENGTH) {
            out.put(HAS_LENGTH);
            out.putLittleEndian(length, Integer.BYTES);
        } else if (length > 1 || (bytes[0] & HAS_LENGTH) != 0) {
            out.put(HAS_LENGTH | length);
        }
        out.put(bytes, 0, length);
    }

    private int length() {
        return Math.ceilDiv(count, Byte.SIZE);
    }

    private void reserve() {
        if (length() > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * length());
        }
    }
}
