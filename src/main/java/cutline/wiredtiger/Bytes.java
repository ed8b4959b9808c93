package cutline.wiredtiger;

import cutline.base.ShortBytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Little-endian integers in arrays, and the order of keys. */
final class Bytes {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Bytes() {}

    static int getInt(byte[] bytes, int offset) {
        return (int) INT.get(bytes, offset);
    }

    static long getLong(byte[] bytes, int offset) {
        return (long) LONG.get(bytes, offset);
    }

    static void putInt(byte[] bytes, int offset, int value) {
        INT.set(bytes, offset, value);
    }

    static void putLong(byte[] bytes, int offset, long value) {
        LONG.set(bytes, offset, value);
    }

    /** {@code bytes}, or a longer copy. */
    static byte[] withRoom(byte[] bytes, int length) {
        return length <= bytes.length ? bytes : Arrays.copyOf(bytes, Math.max(length, bytes.length + bytes.length / 2));
    }

    /** How many leading bytes {@code key} shares with {@code previous}, or -1 unless it sorts after it. */
    static int sharedIfAfter(
            byte[] previous, int previousOffset, int previousLength, byte[] key, int offset, int length) {
        int shared = ShortBytes.shared(previous, previousOffset, key, offset, Math.min(previousLength, length));
        boolean after = shared < length
                && (shared == previousLength
                        || Byte.compareUnsigned(previous[previousOffset + shared], key[offset + shared]) < 0);
        return after ? shared : -1;
    }
}
