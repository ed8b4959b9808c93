package cutline.wiredtiger;

import cutline.base.CheckedBytes;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/**
 * A batch on its way from one member's file to another's. What its table remembers of it comes first, then its internal page,
 * and then its leaves. Each names the checksums of the next, so the receiver checks every byte and unpacks nothing.
 */
public final class BatchTransfer {
    private static final int COPY_BYTES = 64 << 10;

    private BatchTransfer() {}

    /** An {@link IOException} is the fault of the stream or its sender. */
    public static Batch receive(DataInput in, TableDisk disk) throws IOException {
        PlacedBatch sent = PlacedBatch.fromBytes(CheckedBytes.read(in));
        TreeWalk walk =
                new TreeWalk((address, into) -> read(in, into, address.size()), Compressor.NONE, new EntrySum());
        try {
            List<Subtree> leaves = walk.childrenOf(sent.top());
            Batch batch = Batch.proven(disk, sent, leaves);
            TreeWalk copying = new TreeWalk(
                    (address, into) -> {
                        read(in, into, address.size());
                        batch.buffer.put(into, 0, address.size());
                    },
                    Compressor.NONE,
                    new EntrySum());
            leaves.forEach(leaf -> copying.readBlock(leaf.address()));
            return batch;
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } catch (Malformed e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** {@code batch} has been written to {@code path}, and proven. */
    static void send(PlacedBatch batch, Path path, TableDisk disk, DataOutput out) throws IOException {
        int length = Math.toIntExact(batch.end() - batch.offset());
        int topAt = length - batch.top().address().size();
        CheckedBytes.write(out, batch.toBytes());
        try (RecentBatches.Copy recent = disk.recent().take(batch)) {
            if (recent != null) {
                recent.write(topAt, length, out);
                recent.write(0, topAt, out);
                return;
            }
        }
        ByteBuffer buffer = disk.borrow(length);
        try {
            // With a channel of its own, it outlasts the table's, and an interrupt here cannot close that.
            try (DirectFile file = DirectFile.openToRead(path)) {
                file.read(buffer.limit(length), batch.offset());
            }
            write(buffer, topAt, length, out);
            write(buffer, 0, topAt, out);
        } finally {
            disk.giveBack(buffer);
        }
    }

    private static void write(ByteBuffer buffer, int from, int to, DataOutput out) throws IOException {
        byte[] some = new byte[Math.min(COPY_BYTES, to - from)];
        for (int at = from; at < to; at += some.length) {
            int length = Math.min(some.length, to - at);
            buffer.get(at, some, 0, length);
            out.write(some, 0, length);
        }
    }

    private static void read(DataInput in, byte[] into, int length) {
        try {
            in.readFully(into, 0, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
