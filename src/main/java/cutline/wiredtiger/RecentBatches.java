package cutline.wiredtiger;

import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the batches that were built last, so that a member which keeps up gets them without a read of the disk. They lie in
 * slabs that are used again, as they live just long enough for the collector to move them.
 */
public final class RecentBatches {
    public static final RecentBatches NONE = new RecentBatches(0, () -> 0);

    private static final int SLAB_BYTES = 64 << 10;

    private final long mostSlabs;
    private final IntSupplier takers;
    private final SequencedMap<PlacedBatch, Copy> copies = new LinkedHashMap<>();
    private final Deque<byte[]> idleSlabs = new ArrayDeque<>();
    /** In {@link #copies}. One that has left them keeps its slabs until its last reader ends. */
    private long heldSlabs;

    /** Its reader closes it. */
    final class Copy implements AutoCloseable {
        private final List<byte[]> slabs;
        private int takersLeft;
        /** Its readers, and {@link #copies} while it is among them. */
        private int users = 1;

        private Copy(List<byte[]> slabs, int takers) {
            this.slabs = slabs;
            this.takersLeft = takers;
        }

        void write(int from, int to, DataOutput out) throws IOException {
            for (int at = from, length; at < to; at += length) {
                length = Math.min(SLAB_BYTES - at % SLAB_BYTES, to - at);
                out.write(slabs.get(at / SLAB_BYTES), at % SLAB_BYTES, length);
            }
        }

        @Override
        public void close() {
            synchronized (RecentBatches.this) {
                if (--users == 0) {
                    slabs.stream()
                            .limit(Math.max(0, mostSlabs - heldSlabs - idleSlabs.size()))
                            .forEach(idleSlabs::push);
                }
            }
        }
    }

    /** @param takers how many are now expected to ask for each batch */
    public RecentBatches(long mostBytes, IntSupplier takers) {
        this.mostSlabs = mostBytes / SLAB_BYTES;
        this.takers = takers;
    }

    void add(PlacedBatch batch, ByteBuffer written) {
        int expected = takers.getAsInt();
        int count = Math.ceilDiv(written.limit(), SLAB_BYTES);
        if (expected > 0 && count <= mostSlabs) {
            List<byte[]> slabs = takeSlabs(count);
            for (int slab = 0, at = 0; slab < count; slab++, at += SLAB_BYTES) {
                written.get(at, slabs.get(slab), 0, Math.min(SLAB_BYTES, written.limit() - at));
            }
            hold(batch, new Copy(slabs, expected));
        }
    }

    synchronized @Nullable Copy take(PlacedBatch batch) {
        Copy copy = copies.get(batch);
        if (copy != null) {
            copy.users++;
            if (--copy.takersLeft == 0) {
                copies.remove(batch);
                drop(copy);
            }
        }
        return copy;
    }

    private synchronized List<byte[]> takeSlabs(int count) {
        dropOldestBeyond(mostSlabs - count);
        return Stream.generate(() -> Objects.requireNonNullElseGet(idleSlabs.poll(), () -> new byte[SLAB_BYTES]))
                .limit(count)
                .toList();
    }

    private synchronized void hold(PlacedBatch batch, Copy copy) {
        copies.put(batch, copy);
        heldSlabs += copy.slabs.size();
        dropOldestBeyond(mostSlabs);
    }

    private void dropOldestBeyond(long slabs) {
        while (heldSlabs > slabs) {
            drop(copies.pollFirstEntry().getValue());
        }
    }

    private void drop(Copy copy) {
        heldSlabs -= copy.slabs.size();
        copy.close();
    }
}
