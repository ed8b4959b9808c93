package cutline.wiredtiger;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Neighbouring leaves, which have no position until some table file places them. They then get the internal page above them,
 * and go to the disk in one write. That is a whole subtree, so it can be read back by itself, and its table need remember only
 * its top.
 */
public final class Batch {
    /** Reached only by keys that share a very long prefix. */
    private static final int MAX_PARENT_BYTES = 256 << 10;

    private static final int SUM_BYTES = 4 * Long.BYTES;
    private static final int BEFORE_HEAD_BYTES = 2 * Integer.BYTES;

    final ByteBuffer buffer;

    private final TableDisk disk;
    /** Their offsets are in the buffer until it is placed. */
    private final List<Subtree> leaves = new ArrayList<>();
    /** Of the entries as they were given, before any page held them. */
    private TableSum sum = TableSum.EMPTY;

    private byte[] lastKey = new byte[0];
    private int parentBytes = Blocks.HEADER_BYTES;
    /** Whether its leaves have been unpacked and compared with {@link #sum}. From then on their checksums are enough. */
    private boolean isProven;

    /** It has room for at least that leaf. */
    Batch(TableDisk disk, byte[] separator, int leafSize) {
        this(disk, leafSize + Blocks.padded(Blocks.HEADER_BYTES + Subtree.bytesInParent(separator)));
    }

    private Batch(TableDisk disk, int bytes) {
        this.disk = disk;
        this.buffer = disk.borrow(bytes);
    }

    /** For other members, who then need not unpack it. It throws unless the leaves hold the entries that they were given. */
    public byte[] toBytes(Compressor compressor) {
        if (!isProven) {
            prove(leaves, 0, compressor);
        }
        int mostBytes = SUM_BYTES
                + 3 * PackedInts.MAX_BYTES
                + lastKey.length
                + leaves.stream().mapToInt(Subtree::mostBytes).sum();
        byte[] head = new byte[mostBytes];
        ByteBuffer.wrap(head)
                .asLongBuffer()
                .put(new long[] {sum.entries(), sum.valueBytes(), sum.entryHash(), sum.valueHash()});
        int at = PackedInts.putBytes(head, SUM_BYTES, lastKey);
        at = PackedInts.put(head, PackedInts.put(head, at, parentBytes), leaves.size());
        for (Subtree leaf : leaves) {
            at = leaf.put(head, at);
        }
        return ByteBuffer.allocate(BEFORE_HEAD_BYTES + at + buffer.position())
                .putInt(at)
                .putInt(Blocks.checksum(head, at))
                .put(head, 0, at)
                .put(buffer.slice(0, buffer.position()))
                .array();
    }

    /** The leaves' checksums are compared when it is written. */
    public static Batch fromBytes(byte[] bytes, TableDisk disk) {
        ByteBuffer whole = ByteBuffer.wrap(bytes);
        byte[] head = new byte[Math.clamp(whole.getInt(), 0, bytes.length - BEFORE_HEAD_BYTES)];
        int checksum = whole.getInt();
        whole.get(head);
        if (Blocks.checksum(head, head.length) != checksum) {
            throw new Malformed("a batch's list of leaves fails its checksum");
        }
        PackedInts in = new PackedInts(head, SUM_BYTES);
        byte[] lastKey = in.nextBytes();
        LongBuffer sums = ByteBuffer.wrap(head).asLongBuffer();
        int parentBytes = in.nextLength();
        Batch batch = new Batch(disk, Blocks.padded(whole.remaining()) + Blocks.padded(parentBytes));
        for (int left = in.nextLength(); left > 0; left--) {
            batch.leaves.add(Subtree.read(in));
        }
        batch.buffer.put(whole);
        batch.lastKey = lastKey;
        batch.sum = new TableSum(sums.get(), sums.get(), sums.get(), sums.get());
        batch.parentBytes = parentBytes;
        batch.isProven = true;
        return batch;
    }

    public TableSum sum() {
        return sum;
    }

    /** Gives its buffer back. A table file does that for the batches that it takes. */
    public void discard() {
        disk.giveBack(buffer);
    }

    boolean hasRoomFor(byte[] separator, int leafSize) {
        int parentSize = Blocks.padded(parentBytes + Subtree.bytesInParent(separator));
        return parentSize <= MAX_PARENT_BYTES && leafSize + parentSize <= buffer.remaining();
    }

    void addLeaf(byte[] separator, byte[] block, int length, TableSum entries) {
        BlockAddress address = Blocks.seal(block, length, buffer.position());
        buffer.put(block, 0, address.size());
        leaves.add(new Subtree(separator, address));
        parentBytes += Subtree.bytesInParent(separator);
        sum = sum.plus(entries);
    }

    /** The last key of the leaf that was added last. */
    void endsWith(byte[] key) {
        lastKey = key;
    }

    /** Adds the internal page, given where the batch will lie in the file. That page's size depends on the place. */
    PlacedBatch placeAt(long offset) {
        leaves.replaceAll(leaf -> new Subtree(leaf.separator(), leaf.address().movedBy(offset)));
        byte[] parent = Subtree.parentOf(leaves, Subtree.LEAF_GENERATION + 1);
        BlockAddress address = Blocks.seal(parent, Blocks.pageBytes(parent), offset + buffer.position());
        buffer.put(parent, 0, address.size()).flip();
        return new PlacedBatch(offset, new Subtree(leaves.getFirst().separator(), address), lastKey, sum);
    }

    /** Requires that the buffer, which may have been read from the file, is exactly the tree of the given entries. */
    void verify(PlacedBatch placed, Compressor compressor) {
        long read = isProven
                ? verifyChecksums(placed, compressor)
                : prove(List.of(placed.top()), placed.offset(), compressor);
        if (read != buffer.limit()) {
            throw new Malformed("the pages at " + placed.offset() + " are not those that were written");
        }
    }

    /** Returns the bytes of the blocks under {@code tops}. */
    private long prove(List<Subtree> tops, long offset, Compressor compressor) {
        EntrySum found = new EntrySum();
        TreeWalk walk = new TreeWalk(blocksFrom(offset), compressor, found);
        tops.forEach(top -> walk.walk(top, _ -> true));
        if (!found.total().equals(sum)) {
            throw new Malformed("the entries at " + offset + " are not those that were written");
        }
        isProven = true;
        return walk.blockBytes();
    }

    private long verifyChecksums(PlacedBatch placed, Compressor compressor) {
        TreeWalk walk = new TreeWalk(blocksFrom(placed.offset()), compressor, new EntrySum());
        List<Subtree> found = walk.childrenOf(placed.top());
        for (int i = 0; i < found.size(); i++) {
            if (i >= leaves.size()
                    || !Arrays.equals(found.get(i).separator(), leaves.get(i).separator())) {
                throw new Malformed("the page above the leaves at " + placed.offset() + " has a wrong key");
            }
            walk.readBlock(found.get(i).address());
        }
        return walk.blockBytes();
    }

    private TreeWalk.BlockSource blocksFrom(long offset) {
        return (address, into) -> buffer.get(Math.toIntExact(address.offset() - offset), into, 0, address.size());
    }
}
