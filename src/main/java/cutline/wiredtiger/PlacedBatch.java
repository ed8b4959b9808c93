package cutline.wiredtiger;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** All that a table remembers of a batch in its file. It may be held for hours, so it has a checksum of its own. */
public final class PlacedBatch {
    private static final int SUM_BYTES = 4 * Long.BYTES;

    private final long offset;
    private final Subtree top;
    private final byte[] lastKey;
    private final TableSum sum;
    private final int checksum;

    PlacedBatch(long offset, Subtree top, byte[] lastKey, TableSum sum) {
        this.offset = offset;
        this.top = top;
        this.lastKey = lastKey;
        this.sum = sum;
        this.checksum = checksum();
    }

    long offset() {
        return offset;
    }

    long end() {
        return top.address().offset() + top.address().size();
    }

    Subtree top() {
        return top;
    }

    byte[] lastKey() {
        return lastKey;
    }

    /** Empty once it has been saved, as its table then has the total. */
    TableSum sum() {
        return sum;
    }

    boolean isIntact() {
        return checksum == checksum();
    }

    /** With its sum, for another member. */
    byte[] toBytes() {
        byte[] bytes = new byte[SUM_BYTES + mostBytes()];
        ByteBuffer.wrap(bytes)
                .asLongBuffer()
                .put(new long[] {sum.entries(), sum.valueBytes(), sum.entryHash(), sum.valueHash()});
        return Arrays.copyOf(bytes, put(bytes, SUM_BYTES));
    }

    static PlacedBatch fromBytes(byte[] bytes) {
        LongBuffer sums = ByteBuffer.wrap(bytes).asLongBuffer();
        return read(new PackedInts(bytes, SUM_BYTES), new TableSum(sums.get(), sums.get(), sums.get(), sums.get()));
    }

    static byte[] encode(List<PlacedBatch> batches) {
        byte[] bytes =
                new byte[batches.stream().mapToInt(PlacedBatch::mostBytes).sum()];
        int at = 0;
        for (PlacedBatch batch : batches) {
            at = batch.put(bytes, at);
        }
        return Arrays.copyOf(bytes, at);
    }

    static List<PlacedBatch> decode(byte[] bytes) {
        List<PlacedBatch> batches = new ArrayList<>();
        for (PackedInts in = new PackedInts(bytes, 0); in.position < bytes.length; ) {
            batches.add(read(in, TableSum.EMPTY));
        }
        return batches;
    }

    private static PlacedBatch read(PackedInts in, TableSum sum) {
        return new PlacedBatch(in.next(), Subtree.read(in), in.nextBytes(), sum);
    }

    private int mostBytes() {
        return 2 * PackedInts.MAX_BYTES + top.mostBytes() + lastKey.length;
    }

    private int put(byte[] bytes, int at) {
        return PackedInts.putBytes(bytes, top.put(bytes, PackedInts.put(bytes, at, offset)), lastKey);
    }

    private int checksum() {
        byte[] bytes = new byte[mostBytes()];
        return Blocks.checksum(bytes, put(bytes, 0));
    }
}
