package cutline.run;

import cutline.work.Work;
import java.util.Arrays;

/** Encodes versions into one block after another. Each key and time is written relative to the one before it. */
final class BlockWriter {
    private static final byte[] NO_KEY = {};

    private final Packing packing;
    private ByteOutput raw;
    private byte[] previousKey = NO_KEY;
    private long previousTime;

    BlockWriter(Packing packing) {
        this.packing = packing;
        this.raw = newBuffer();
    }

    void add(Version version) {
        add(version, version.body(), 0, version.body().length);
    }

    void add(Version version, byte[] body, int offset, int length) {
        byte[] key = version.key().bytes();
        int mismatch = Arrays.mismatch(key, previousKey);
        int shared = mismatch < 0 ? key.length : mismatch;
        raw.varint(shared);
        raw.string(key, shared, key.length - shared);
        raw.varint(version.time().value() ^ previousTime);
        raw.varint(version.ordinal());
        raw.varint(BlockReader.KINDS.indexOf(version.kind()));
        raw.string(body, offset, length);
        previousKey = key;
        previousTime = version.time().value();
    }

    int rawBytes() {
        return raw.size();
    }

    boolean isFull() {
        return raw.size() >= packing.blockBytes;
    }

    /** A block takes a version that does not fit only while it is small, so no packing makes the largest block larger. */
    boolean hasRoomFor(int bytes) {
        return raw.size() < Block.TARGET_BYTES || raw.size() + bytes <= packing.blockBytes;
    }

    /** Returns the compressed block, and starts the next. */
    byte[] take() {
        if (raw.size() > Block.MAX_BYTES) {
            throw new IllegalArgumentException("a version of " + raw.size() + " bytes is too large to store");
        }
        byte[] block = raw.array();
        int length = raw.size();
        if (length > LargeDocuments.BYTES / 2) {
            // First, so that a large block can be collected before its frame is copied.
            raw = newBuffer();
        }
        raw.clear();
        previousKey = NO_KEY;
        previousTime = 0;
        byte[] frame = Compression.compress(block, length, packing);
        if (packing != Packing.TEMPORARY) {
            Work.countBlock(frame.length, length);
        }
        return frame;
    }

    private ByteOutput newBuffer() {
        return new ByteOutput(packing.blockBytes + Block.TARGET_BYTES / 4);
    }
}
