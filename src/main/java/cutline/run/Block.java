package cutline.run;

import cutline.base.Damaged;
import cutline.work.Work;
import java.util.Iterator;
import java.util.zip.CRC32C;

/** Where one compressed block lies in its run. */
record Block(long offset, int storedBytes, int rawBytes, int checksum) {
    /** A block ends with the version that takes it to this size, unless its {@link Packing} has room for more. */
    static final int TARGET_BYTES = 32 << 10;

    /** Room for MongoDB's largest document, with a key as long again. */
    static final int MAX_BYTES = 48 << 20;

    static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    long end() {
        return offset + storedBytes;
    }

    /** Decodes this block from {@code bytes}, which start at {@code bytesOffset} in the run. */
    Iterator<Version> read(String object, byte[] bytes, long bytesOffset) {
        check(object, bytes, bytesOffset);
        return decompress(object, bytes, bytesOffset, new byte[rawBytes]).versions();
    }

    /** The same into {@code buffer}, of bytes that have passed the {@link #check}. */
    BlockReader decompress(String object, byte[] bytes, long bytesOffset, byte[] buffer) {
        Work.countBlock(storedBytes, rawBytes);
        Compression.decompress(object, bytes, (int) (offset - bytesOffset), storedBytes, buffer, rawBytes);
        return new BlockReader(object, buffer, rawBytes);
    }

    boolean isSoundIn(byte[] bytes, long bytesOffset) {
        int start = (int) (offset - bytesOffset);
        return storedBytes <= bytes.length - start && checksum(bytes, start, storedBytes) == checksum;
    }

    void check(String object, byte[] bytes, long bytesOffset) {
        if (end() > bytesOffset + bytes.length) {
            throw new Damaged(object, "it is cut short");
        }
        if (!isSoundIn(bytes, bytesOffset)) {
            throw new Damaged(object, "the block at byte " + offset + " fails its checksum");
        }
    }
}
