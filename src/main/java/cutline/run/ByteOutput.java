package cutline.run;

import java.util.Arrays;

/** A growing buffer for the numbers and byte strings of a run. {@link Input} reads them. */
final class ByteOutput {
    private static final int LONGEST_VARINT = 10;

    private byte[] bytes;
    private int size;

    ByteOutput(int capacity) {
        bytes = new byte[capacity];
    }

    void varint(long value) {
        reserve(LONGEST_VARINT);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[size++] = (byte) (rest | 0x80);
        }
        bytes[size++] = (byte) rest;
    }

    /** A length, then the bytes. */
    void string(byte[] source) {
        string(source, 0, source.length);
    }

    void string(byte[] source, int from, int length) {
        varint(length);
        reserve(length);
        System.arraycopy(source, from, bytes, size, length);
        size += length;
    }

    /** Only the first {@link #size} bytes count. */
    byte[] array() {
        return bytes;
    }

    int size() {
        return size;
    }

    void clear() {
        size = 0;
    }

    private void reserve(int more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, bytes.length + bytes.length / 2));
        }
    }
}
