package cutline.run;

import com.google.common.collect.AbstractIterator;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Sorted versions in a local file, to be read once. */
final class Spill extends AbstractIterator<Version> implements Cursor<Version> {
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    private final LocalFile file = new LocalFile();
    private long position;
    private int largestBlock;
    private Iterator<Version> block = Collections.emptyIterator();

    private Spill() {}

    /** Drains and closes {@code sorted}. */
    static Spill of(Cursor<Version> sorted) {
        Spill spill = null;
        boolean written = false;
        try (sorted) {
            spill = new Spill();
            spill.write(sorted);
            written = true;
            return spill;
        } finally {
            if (spill != null && !written) {
                spill.close();
            }
        }
    }

    /** What reading this file holds in memory. */
    long memory() {
        return 3L * Math.max(largestBlock, Block.TARGET_BYTES);
    }

    private void write(Iterator<Version> sorted) {
        BlockWriter writer = new BlockWriter(Packing.TEMPORARY);
        while (sorted.hasNext()) {
            writer.add(sorted.next());
            if (writer.isFull() || !sorted.hasNext()) {
                int raw = writer.rawBytes();
                byte[] stored = writer.take();
                file.append(ByteBuffer.allocate(HEADER_BYTES)
                        .putInt(stored.length)
                        .putInt(raw)
                        .putInt(Block.checksum(stored, 0, stored.length))
                        .array());
                file.append(stored);
                largestBlock = Math.max(largestBlock, raw);
            }
        }
    }

    @Override
    protected @Nullable Version computeNext() {
        if (!block.hasNext()) {
            if (position == file.size()) {
                return endOfData();
            }
            ByteBuffer header = ByteBuffer.wrap(read(HEADER_BYTES));
            Block next = new Block(0, header.getInt(), header.getInt(), header.getInt());
            block = next.read("(a temporary file)", read(next.storedBytes()), 0);
        }
        return block.next();
    }

    private byte[] read(int length) {
        position += length;
        return file.read(position - length, length);
    }

    @Override
    public void close() {
        file.close();
    }
}
