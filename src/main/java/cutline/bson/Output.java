package cutline.bson;

import java.util.Arrays;

/** A growing byte array, with the few writes that sort keys and patched documents need. */
final class Output {
    private byte[] bytes;
    private int size;

    Output(int capacity) {
        bytes = new byte[capacity];
    }

    int size() {
        return size;
    }

    void put(int oneByte) {
        reserve(1);
        bytes[size++] = (byte) oneByte;
    }

    void put(byte[] source, int from, int to) {
        reserve(to - from);
        System.arraycopy(source, from, bytes, size, to - from);
        size += to - from;
    }

    void putBigEndian(long value, int width) {
        for (int i = width - 1; i >= 0; i--) {
            put((int) (value >>> (i * Byte.SIZE)));
        }
    }

    void putLittleEndian(long value, int width) {
        for (int i = 0; i < width; i++) {
            put((int) (value >>> (i * Byte.SIZE)));
        }
    }

    /** Leaves room for a length, and returns the position to give to {@link #endDocument}. */
    int startDocument() {
        putLittleEndian(0, Integer.BYTES);
        return size - Integer.BYTES;
    }

    void endDocument(int start) {
        put(0);
        int end = size;
        size = start;
        putLittleEndian(end - start, Integer.BYTES);
        size = end;
    }

    /** Reverses the order in which everything written since {@code start} sorts. */
    void invertFrom(int start) {
        for (int i = start; i < size; i++) {
            bytes[i] = (byte) ~bytes[i];
        }
    }

    byte[] toBytes() {
        return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    }

    private void reserve(int more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, size + size / 2));
        }
    }
}
