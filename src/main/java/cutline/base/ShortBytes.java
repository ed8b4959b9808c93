package cutline.base;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Copies and compares keys by whole words. For a few bytes, the JDK's call and its branches on the length cost more than the work. */
public final class ShortBytes {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MOST_BYTES = 4 * Long.BYTES;

    private ShortBytes() {}

    /** Between two arrays. What follows the copy in {@code to} may be overwritten. */
    public static void append(byte[] from, int offset, byte[] to, int at, int length) {
        if (length > MOST_BYTES || offset > from.length - MOST_BYTES || at > to.length - MOST_BYTES) {
            System.arraycopy(from, offset, to, at, length);
            return;
        }
        for (int done = 0; done < MOST_BYTES; done += Long.BYTES) {
            WORD.set(to, at + done, (long) WORD.get(from, offset + done));
        }
    }

    /** How many of their first {@code most} bytes two keys share. */
    public static int shared(byte[] one, int oneAt, byte[] other, int otherAt, int most) {
        if (most > MOST_BYTES || oneAt > one.length - MOST_BYTES || otherAt > other.length - MOST_BYTES) {
            int differs = Arrays.mismatch(one, oneAt, oneAt + most, other, otherAt, otherAt + most);
            return differs < 0 ? most : differs;
        }
        for (int at = 0; at < most; at += Long.BYTES) {
            long differing = (long) WORD.get(one, oneAt + at) ^ (long) WORD.get(other, otherAt + at);
            if (differing != 0) {
                return Math.min(at + Long.numberOfTrailingZeros(differing) / Byte.SIZE, most);
            }
        }
        return most;
    }
}
