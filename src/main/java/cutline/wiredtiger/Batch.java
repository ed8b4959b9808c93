package cutline.wiredtiger;

import java.nio.ByteBuffer;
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

    /** One that another member has proven, with room for {@code leaves}, which its caller then puts into the buffer. */
    static Batch proven(TableDisk disk, PlacedBatch sent, List<Subtree> leaves) {
        int parentBytes = Blocks.HEADER_BYTES
                + leaves.stream().mapToInt(Subtree::bytesInParent).sum();
        int leafBytes = Math.toIntExact(sent.top().address().offset() - sent.offset());
        Batch batch = new Batch(disk, leafBytes + Blocks.padded(parentBytes));
        leaves.forEach(leaf ->
                batch.leaves.add(new Subtree(leaf.separator(), leaf.address().movedBy(-sent.offset()))));
        batch.lastKey = sent.lastKey();
        batch.sum = sent.sum();
        batch.parentBytes = parentBytes;
        batch.isProven = true;
        return batch;
    }

    boolean isProven() {
        return isProven;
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
        long read = isProven ? verifyChecksums(placed, compressor) : prove(placed, compressor);
        if (read != buffer.limit()) {
            throw new Malformed("the pages at " + placed.offset() + " are not those that were written");
        }
    }

    /** Returns the bytes of its blocks. */
    private long prove(PlacedBatch placed, Compressor compressor) {
        EntrySum found = new EntrySum();
        TreeWalk walk = new TreeWalk(blocksFrom(placed.offset()), compressor, found);
        walk.walk(placed.top(), _ -> true);
        if (!found.total().equals(sum)) {
            throw new Malformed("the entries at " + placed.offset() + " are not those that were written");
        }
        isProven = true;
        return walk.blockBytes();
    }

    private long verifyChecksums(PlacedBatch placed, Compressor compressor) {
        TreeWalk walk = new TreeWalk(blocksFrom(placed.offset()), compressor, new EntrySum());
        List<Subtree> found = walk.childrenOf(placed.top());
        long leafBytes = 0;
        for (int i = 0; i < found.size(); i++) {
            if (i >= leaves.size()
                    || !Arrays.equals(found.get(i).separator(), leaves.get(i).separator())) {
                throw new Malformed("the page above the leaves at " + placed.offset() + " has a wrong key");
            }
            BlockAddress leaf = found.get(i).address();
            if (!Blocks.hasChecksumOf(buffer, Math.toIntExact(leaf.offset() - placed.offset()), leaf)) {
                throw new Malformed("the block at " + leaf.offset() + " fails its checksum");
            }
            leafBytes += leaf.size();
        }
        return walk.blockBytes() + leafBytes;
    }

    private TreeWalk.BlockSource blocksFrom(long offset) {
        return (address, into) -> buffer.get(Math.toIntExact(address.offset() - offset), into, 0, address.size());
    }
}
