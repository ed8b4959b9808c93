package cutline.bson;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing byte array, with the few writes that keys and patched documents need. */
public final class BsonOutput {
    private static final VarHandle BIG_ENDIAN =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private byte[] bytes;
    private int size;
    private boolean isGivenAway;

    public BsonOutput(int capacity) {
        bytes = new byte[capacity];
    }

    /** Writes over an array that is no longer needed, until that is full. */
    public BsonOutput(byte[] reused) {
        bytes = reused;
    }

    public int size() {
        return size;
    }

    /** The array that holds the first {@link #size} bytes, until the next write. */
    public byte[] array() {
        return bytes;
    }

    public void clear() {
        if (isGivenAway) {
            bytes = new byte[bytes.length];
            isGivenAway = false;
        }
        size = 0;
    }

    /** Keeps only the first bytes. */
    void truncate(int kept) {
        size = kept;
    }

    /** In decimal, as an array names its elements. */
    void putDigits(int number) {
        if (number >= 10) {
            putDigits(number / 10);
        }
        put('0' + number % 10);
    }

    public void put(int oneByte) {
        reserve(1);
        bytes[size++] = (byte) oneByte;
    }

    public void put(byte[] source, int from, int to) {
        reserve(to - from);
        System.arraycopy(source, from, bytes, size, to - from);
        size += to - from;
    }

    public void putBigEndian(long value, int width) {
        if (size + Long.BYTES <= bytes.length) {
            BIG_ENDIAN.set(bytes, size, value << (Long.SIZE - width * Byte.SIZE));
            size += width;
            return;
        }
        for (int i = width - 1; i >= 0; i--) {
            put((int) (value >>> (i * Byte.SIZE)));
        }
    }

    public void putLittleEndian(long value, int width) {
        reserve(width);
        for (int i = 0; i < width; i++) {
            bytes[size + i] = (byte) (value >>> (i * Byte.SIZE));
        }
        size += width;
    }

    /** Leaves room for a length, and returns the position to give to {@link #endDocument}. */
    public int startDocument() {
        putLittleEndian(0, Integer.BYTES);
        return size - Integer.BYTES;
    }

    public void endDocument(int start) {
        put(0);
        int end = size;
        size = start;
        putLittleEndian(end - start, Integer.BYTES);
        size = end;
    }

    /** Reverses the order in which everything written since {@code start} sorts. */
    public void invertFrom(int start) {
        for (int i = start; i < size; i++) {
            bytes[i] = (byte) ~bytes[i];
        }
    }

    /** The caller's to keep, also past {@link #clear}. A full array is not copied. */
    public byte[] toBytes() {
        isGivenAway |= size == bytes.length;
        return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    }

    private void reserve(int more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, size + size / 2));
        }
    }
}
