package cutline.filebuild.sort;

import cutline.base.ShortBytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * How an entry lies in a {@link SortBuffer}: its lengths, its key and its value. The lengths are those of the key, of
 * the record id that ends the key, and of the value. They usually share one word; otherwise that word is negative and
 * three more follow.
 */
final class PackedEntry {
    /** Every buffer has this much room past its last entry, so that {@link #head} may read a whole word. */
    static final int SLACK = 2 * Long.BYTES;

    static final int LONG_HEADER_BYTES = 4 * Integer.BYTES;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int KEY_SHIFT = 16;
    private static final int ID_SHIFT = 8;
    private static final int BYTE = 0xFF;
    private static final long ODD_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private PackedEntry() {}

    /** Returns where the entry ends. */
    static int write(byte[] to, int at, byte[] from, int offset, int fieldsLength, int keyLength, int length) {
        int idLength = keyLength - fieldsLength;
        int valueLength = length - keyLength;
        int keyAt;
        if (keyLength <= Short.MAX_VALUE && (idLength | valueLength) <= BYTE) {
            putInt(to, at, keyLength << KEY_SHIFT | idLength << ID_SHIFT | valueLength);
            keyAt = at + Integer.BYTES;
        } else {
            putInt(to, at, -1);
            putInt(to, at + Integer.BYTES, keyLength);
            putInt(to, at + 2 * Integer.BYTES, idLength);
            putInt(to, at + 3 * Integer.BYTES, valueLength);
            keyAt = at + LONG_HEADER_BYTES;
        }
        ShortBytes.append(from, offset, to, keyAt, length);
        return keyAt + length;
    }

    static int keyAt(byte[] bytes, int entry) {
        return entry + (intAt(bytes, entry) >= 0 ? Integer.BYTES : LONG_HEADER_BYTES);
    }

    static int keyLength(byte[] bytes, int entry) {
        int header = intAt(bytes, entry);
        return header >= 0 ? header >>> KEY_SHIFT : intAt(bytes, entry + Integer.BYTES);
    }

    /** Of the key without its record id. */
    static int fieldsLength(byte[] bytes, int entry) {
        int header = intAt(bytes, entry);
        return keyLength(bytes, entry)
                - (header >= 0 ? (header >>> ID_SHIFT) & BYTE : intAt(bytes, entry + 2 * Integer.BYTES));
    }

    /** With its header. */
    static int size(byte[] bytes, int entry) {
        int header = intAt(bytes, entry);
        return header >= 0
                ? Integer.BYTES + (header >>> KEY_SHIFT) + (header & BYTE)
                : LONG_HEADER_BYTES + intAt(bytes, entry + Integer.BYTES) + intAt(bytes, entry + 3 * Integer.BYTES);
    }

    static int compare(byte[] bytes, int entry, int other) {
        int key = keyAt(bytes, entry);
        int otherKey = keyAt(bytes, other);
        int length = keyLength(bytes, entry);
        int otherLength = keyLength(bytes, other);
        int shared = ShortBytes.shared(bytes, key, bytes, otherKey, Math.min(length, otherLength));
        return shared == length || shared == otherLength
                ? length - otherLength
                : Byte.compareUnsigned(bytes[key + shared], bytes[otherKey + shared]);
    }

    /** The first eight of {@code length} bytes, padded with zeros, as a signed number that sorts as they do. */
    static long head(byte[] bytes, int at, int length) {
        if (length <= 0) {
            return Long.MIN_VALUE;
        }
        return (word(bytes, at) & (-1L << (Long.SIZE - Byte.SIZE * Math.min(length, Long.BYTES)))) ^ Long.MIN_VALUE;
    }

    /** Summed over what goes into a sort and over what comes out, it shows an entry that was lost, repeated or changed. */
    static long hash(byte[] bytes, int key, int fieldsLength, int keyLength, int length) {
        long hash = ((long) fieldsLength << Integer.SIZE | keyLength) * ODD_MULTIPLIER + length;
        for (int done = 0; done < length; done += Long.BYTES) {
            hash = (hash ^ head(bytes, key + done, length - done)) * ODD_MULTIPLIER;
            hash ^= hash >>> Integer.SIZE;
        }
        return hash * ODD_MULTIPLIER;
    }

    /** Big-endian. */
    static long word(byte[] bytes, int at) {
        return (long) WORD.get(bytes, at);
    }

    static void putWord(byte[] bytes, int at, long word) {
        WORD.set(bytes, at, word);
    }

    static int intAt(byte[] bytes, int at) {
        return (int) INT.get(bytes, at);
    }

    static void putInt(byte[] bytes, int at, int value) {
        INT.set(bytes, at, value);
    }
}
