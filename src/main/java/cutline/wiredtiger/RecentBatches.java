package cutline.wiredtiger;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Copies of the batches that were built last, so that a member which keeps up gets them without a read of the disk. */
public final class RecentBatches {
    public static final RecentBatches NONE = new RecentBatches(0, () -> 0);

    private final long mostBytes;
    private final IntSupplier takers;
    private final SequencedMap<PlacedBatch, Copy> copies = new LinkedHashMap<>();
    private long heldBytes;

    private record Copy(byte[] bytes, int takersLeft) {}

    /** @param takers how many are now expected to ask for each batch */
    public RecentBatches(long mostBytes, IntSupplier takers) {
        this.mostBytes = mostBytes;
        this.takers = takers;
    }

    void add(PlacedBatch batch, ByteBuffer written) {
        int expected = takers.getAsInt();
        if (expected > 0 && written.limit() <= mostBytes) {
            byte[] bytes = new byte[written.limit()];
            written.get(0, bytes);
            hold(batch, new Copy(bytes, expected));
        }
    }

    synchronized byte @Nullable [] take(PlacedBatch batch) {
        Copy copy = copies.get(batch);
        if (copy == null) {
            return null;
        }
        if (copy.takersLeft > 1) {
            copies.put(batch, new Copy(copy.bytes, copy.takersLeft - 1));
        } else {
            copies.remove(batch);
            heldBytes -= copy.bytes.length;
        }
        return copy.bytes;
    }

    private synchronized void hold(PlacedBatch batch, Copy copy) {
        copies.put(batch, copy);
        heldBytes += copy.bytes.length;
        while (heldBytes > mostBytes) {
            heldBytes -= copies.pollFirstEntry().getValue().bytes.length;
        }
    }
}
