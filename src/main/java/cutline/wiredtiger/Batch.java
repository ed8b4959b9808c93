package cutline.wiredtiger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Neighbouring leaves and the internal page above them, which go to the disk in one write. It is a whole subtree, so it
 * can be read back by itself, and its table need remember only its top.
 */
final class Batch {
    /** Reached only by keys that share a very long prefix. */
    private static final int MAX_PARENT_BYTES = 256 << 10;

    final ByteBuffer buffer;
    /** Of the entries as they were given, before any page held them. */
    TableSum sum = TableSum.EMPTY;

    /** Their offsets are in the buffer. */
    private final List<Subtree> leaves = new ArrayList<>();

    private int parentBytes = Blocks.HEADER_BYTES;

    /** It has room for at least that leaf. */
    Batch(TableDisk disk, byte[] separator, int leafSize) {
        buffer = disk.borrow(leafSize + parentSizeWith(separator));
    }

    boolean hasRoomFor(byte[] separator, int leafSize) {
        int parentSize = parentSizeWith(separator);
        return parentSize <= MAX_PARENT_BYTES && leafSize + parentSize <= buffer.remaining();
    }

    void addLeaf(byte[] separator, byte[] block, int length, TableSum entries) {
        BlockAddress address = Blocks.seal(block, length, buffer.position());
        buffer.put(block, 0, address.size());
        leaves.add(new Subtree(separator, address));
        parentBytes += Subtree.bytesInParent(separator);
        sum = sum.plus(entries);
    }

    /** Adds the internal page, given where the batch will lie in the file. That page's size depends on the place. */
    Subtree placeAt(long offset) {
        leaves.replaceAll(leaf -> new Subtree(leaf.separator(), leaf.address().movedBy(offset)));
        byte[] parent = Subtree.parentOf(leaves, Subtree.LEAF_GENERATION + 1);
        BlockAddress address = Blocks.seal(parent, Blocks.pageBytes(parent), offset + buffer.position());
        buffer.put(parent, 0, address.size()).flip();
        return new Subtree(leaves.getFirst().separator(), address);
    }

    /** Requires that the buffer, which has been read from {@code offset}, is exactly the tree of the given entries. */
    void verify(Subtree top, long offset, Compressor compressor) {
        EntrySum found = new EntrySum();
        TreeWalk walk = new TreeWalk(blocksFrom(offset), compressor, found);
        walk.walk(top, _ -> true);
        if (walk.blockBytes() != buffer.limit() || !found.total().equals(sum)) {
            throw new Malformed("the entries at " + offset + " are not those that were written");
        }
    }

    private TreeWalk.BlockSource blocksFrom(long offset) {
        return (address, into) -> buffer.get(Math.toIntExact(address.offset() - offset), into, 0, address.size());
    }

    private int parentSizeWith(byte[] separator) {
        return Blocks.padded(parentBytes + Subtree.bytesInParent(separator));
    }
}
