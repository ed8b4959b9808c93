package cutline.run;

import com.google.common.collect.AbstractIterator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Sorted versions in a local file, to be read once. The file has no name, so not even a crash leaves it behind. */
final class Spill extends AbstractIterator<Version> implements Cursor<Version> {
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    private final FileChannel file;
    private int unreadBlocks;
    private int largestBlock;
    private Iterator<Version> block = Collections.emptyIterator();

    private Spill(FileChannel file) {
        this.file = file;
    }

    /** Drains and closes {@code sorted}. */
    static Spill of(Cursor<Version> sorted) {
        Spill spill = null;
        boolean written = false;
        try (sorted) {
            spill = new Spill(FileChannel.open(
                    Files.createTempFile("cutline-", ".spill"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE));
            spill.write(sorted);
            written = true;
            return spill;
        } catch (IOException e) {
            throw failed(e);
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

    private void write(Iterator<Version> sorted) throws IOException {
        BlockWriter writer = new BlockWriter();
        while (sorted.hasNext()) {
            writer.add(sorted.next());
            if (writer.isFull() || !sorted.hasNext()) {
                int raw = writer.rawBytes();
                byte[] stored = writer.take();
                write(ByteBuffer.allocate(HEADER_BYTES)
                        .putInt(stored.length)
                        .putInt(raw)
                        .putInt(Block.checksum(stored, 0, stored.length))
                        .array());
                write(stored);
                largestBlock = Math.max(largestBlock, raw);
                unreadBlocks++;
            }
        }
        file.position(0);
    }

    // In pieces, because the channel copies each through a native buffer that the thread then keeps.
    private void write(byte[] bytes) throws IOException {
        for (int done = 0; done < bytes.length; ) {
            done += file.write(ByteBuffer.wrap(bytes, done, Math.min(bytes.length - done, 2 * Block.TARGET_BYTES)));
        }
    }

    @Override
    protected @Nullable Version computeNext() {
        if (!block.hasNext()) {
            if (unreadBlocks == 0) {
                return endOfData();
            }
            unreadBlocks--;
            ByteBuffer header = ByteBuffer.wrap(read(HEADER_BYTES));
            Block next = new Block(0, header.getInt(), header.getInt(), header.getInt());
            block = next.read("(a temporary file)", read(next.storedBytes()), 0);
        }
        return block.next();
    }

    private byte[] read(int length) {
        try {
            return Channels.newInputStream(file).readNBytes(length);
        } catch (IOException e) {
            throw failed(e);
        }
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw failed(e);
        }
    }

    private static UncheckedIOException failed(IOException cause) {
        return new UncheckedIOException(
                "cannot use a temporary file in " + System.getProperty("java.io.tmpdir") + ": " + cause, cause);
    }
}
