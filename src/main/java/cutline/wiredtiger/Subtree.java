package cutline.wiredtiger;

import java.util.List;

/**
 * A page as its parent knows it.
 *
 * @param separator after every key before this page, and not after any key under it
 */
record Subtree(byte[] separator, BlockAddress address) {
    /** The generation of every leaf. A page's must exceed its children's, so each level adds one. */
    static final int LEAF_GENERATION = 1;

    /** The first key of an internal page stands for "anything lower", and is never compared. */
    private static final byte[] FIRST_KEY = {0};

    static Subtree read(PackedInts in) {
        return new Subtree(in.nextBytes(), new BlockAddress(in.next(), in.nextLength(), (int) in.next()));
    }

    /** For {@link #read}. Returns the offset after it. */
    int put(byte[] bytes, int at) {
        int end = PackedInts.put(bytes, PackedInts.putBytes(bytes, at, separator), address.offset());
        return PackedInts.put(
                bytes, PackedInts.put(bytes, end, address.size()), Integer.toUnsignedLong(address.checksum()));
    }

    /** The most that {@link #put} takes. */
    int mostBytes() {
        return PackedInts.MAX_BYTES + separator.length + BlockAddress.MAX_BYTES;
    }

    /** The most that it takes in its parent. */
    int bytesInParent() {
        return bytesInParent(separator);
    }

    static int bytesInParent(byte[] separator) {
        return separator.length + 2 * Cells.MAX_OVERHEAD + BlockAddress.MAX_BYTES;
    }

    /** The internal page above these, still to be sealed. Its length is in its header. */
    static byte[] parentOf(List<Subtree> children, int generation) {
        int bound = Blocks.HEADER_BYTES
                + children.stream().mapToInt(Subtree::bytesInParent).sum();
        byte[] page = new byte[Blocks.padded(bound)];
        int length = Blocks.HEADER_BYTES;
        for (Subtree child : children) {
            byte[] key = length == Blocks.HEADER_BYTES ? FIRST_KEY : child.separator;
            length = Cells.putKey(page, length, key, 0, key.length, 0);
            length = Cells.putChild(page, length, child.address, generation == LEAF_GENERATION + 1);
        }
        Blocks.putHeader(page, length, Blocks.INTERNAL, 0, 2 * children.size(), generation);
        return page;
    }
}
