package cutline.wiredtiger;

import cutline.base.ShortBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Reads a tree in key order, and checks all that it reads: checksums, compression, cells, the order of keys, and that a
 * search by the separators would find each key. It throws {@link Malformed} or {@link IndexOutOfBoundsException}.
 */
final class TreeWalk {
    interface BlockSource {
        void read(BlockAddress address, byte[] into);
    }

    private static final int MAX_DEPTH = 32;

    private final BlockSource source;
    private final Compressor compressor;
    private final EntryVisitor visitor;

    private byte[] block = new byte[0];
    private byte[] decompressed = new byte[0];
    private byte[] key = new byte[64];
    private int keyLength;
    private byte[] separator = new byte[0];
    private long blockBytes;

    TreeWalk(BlockSource source, Compressor compressor, EntryVisitor visitor) {
        this.source = source;
        this.compressor = compressor;
        this.visitor = visitor;
    }

    /** Visits every entry under {@code top}, except under the pages for which {@code enter} is false. */
    void walk(Subtree top, Predicate<Subtree> enter) {
        descend(top, enter, Long.MAX_VALUE, 0);
    }

    /** Visits the entries of the one leaf that would hold {@code wanted}. */
    void walkLeafOf(Subtree top, byte[] wanted) {
        Subtree tree = top;
        for (byte[] page = page(tree.address()); Blocks.type(page) == Blocks.INTERNAL; page = page(tree.address())) {
            Optional<Subtree> child = children(page, tree.separator()).reversed().stream()
                    .filter(each -> Arrays.compareUnsigned(each.separator(), wanted) <= 0)
                    .findFirst();
            if (child.isEmpty()) {
                return;
            }
            tree = child.get();
        }
        walk(tree, _ -> true);
    }

    List<Subtree> childrenOf(Subtree internal) {
        return children(page(internal.address()), internal.separator());
    }

    /** The size of all the blocks that it has read. */
    long blockBytes() {
        return blockBytes;
    }

    /** The page in a block. The next call reuses the array. */
    byte[] page(BlockAddress address) {
        readBlock(address);
        return unpacked(address);
    }

    /** Compares its checksum, and unpacks nothing. */
    void readBlock(BlockAddress address) {
        block = Bytes.withRoom(block, address.size());
        source.read(address, block);
        Blocks.check(block, address);
        blockBytes += address.size();
    }

    private byte[] unpacked(BlockAddress address) {
        if (!Blocks.isCompressed(block)) {
            return block;
        }
        decompressed = Bytes.withRoom(decompressed, Blocks.pageBytes(block));
        Blocks.decompress(block, address.size(), compressor, decompressed);
        return decompressed;
    }

    private void descend(Subtree tree, Predicate<Subtree> enter, long parentGeneration, int depth) {
        if (keyLength > 0
                && Arrays.compareUnsigned(key, 0, keyLength, tree.separator(), 0, tree.separator().length) >= 0) {
            throw new Malformed("a separator is not after the keys before it");
        }
        if (!enter.test(tree)) {
            return;
        }
        byte[] page = page(tree.address());
        long generation = Blocks.generation(page);
        if (generation >= parentGeneration || depth > MAX_DEPTH) {
            throw new Malformed("the page at " + tree.address().offset() + " is not older than its parent");
        }
        if (Blocks.type(page) == Blocks.LEAF) {
            separator = tree.separator();
            readLeaf(page);
        } else if (Blocks.type(page) == Blocks.INTERNAL) {
            for (Subtree child : children(page, tree.separator())) {
                descend(child, enter, generation, depth + 1);
            }
        } else {
            throw new Malformed("the page at " + tree.address().offset() + " has the type " + Blocks.type(page));
        }
    }

    private List<Subtree> children(byte[] page, byte[] ownSeparator) {
        List<Subtree> children = new ArrayList<>();
        boolean first = true;
        for (Cells cells = new Cells(page); cells.next(); first = false) {
            if (cells.prefix != 0 || (cells.kind != Cells.Kind.KEY && cells.kind != Cells.Kind.OVERFLOW_KEY)) {
                throw new Malformed("an internal page has a " + cells.kind + " in place of a whole key");
            }
            byte[] stored = cells.kind == Cells.Kind.KEY
                    ? Arrays.copyOfRange(page, cells.offset, cells.offset + cells.length)
                    : overflow(cells.address());
            if (!cells.next() || (cells.kind != Cells.Kind.CHILD && cells.kind != Cells.Kind.TRUNCATED_CHILD)) {
                throw new Malformed("an internal page has a key with no child");
            }
            if (cells.kind == Cells.Kind.CHILD) {
                children.add(new Subtree(first ? ownSeparator : stored, cells.address()));
            }
        }
        return children;
    }

    private void readLeaf(byte[] page) {
        Cells cells = new Cells(page);
        int keys = 0;
        int values = 0;
        boolean more = cells.next();
        while (more) {
            readKey(cells, page, keys++ == 0);
            more = cells.next();
            if (!more || (cells.kind != Cells.Kind.VALUE && cells.kind != Cells.Kind.OVERFLOW_VALUE)) {
                visitor.add(key, 0, keyLength, page, 0, 0);
                continue;
            }
            values++;
            if (cells.kind == Cells.Kind.OVERFLOW_VALUE) {
                byte[] value = overflow(cells.address());
                visitUnlessDeleted(cells, value, 0, value.length);
            } else {
                visitUnlessDeleted(cells, page, cells.offset, cells.length);
            }
            more = cells.next();
        }
        int flags = Blocks.flags(page);
        if (((flags & Blocks.ALL_VALUES_EMPTY) != 0 && values != 0)
                || ((flags & Blocks.NO_VALUE_EMPTY) != 0 && values != keys)) {
            throw new Malformed("a leaf's flags are wrong about its empty values");
        }
    }

    private void visitUnlessDeleted(Cells cells, byte[] value, int offset, int length) {
        if (!cells.stopped) {
            visitor.add(key, 0, keyLength, value, offset, length);
        }
    }

    private void readKey(Cells cells, byte[] page, boolean firstInLeaf) {
        if (cells.prefix > (firstInLeaf ? 0 : keyLength)) {
            throw new Malformed("a key shares more than the key before it has");
        }
        if (cells.kind == Cells.Kind.KEY) {
            advanceKey(cells.prefix, page, cells.offset, cells.length);
        } else if (cells.kind == Cells.Kind.OVERFLOW_KEY) {
            byte[] whole = overflow(cells.address());
            advanceKey(0, whole, 0, whole.length);
        } else {
            throw new Malformed("a leaf has a " + cells.kind + " in place of a key");
        }
        if (firstInLeaf && Arrays.compareUnsigned(key, 0, keyLength, separator, 0, separator.length) < 0) {
            throw new Malformed("a leaf begins before its separator");
        }
    }

    private void advanceKey(int prefix, byte[] rest, int offset, int length) {
        if (Bytes.sharedIfAfter(key, prefix, keyLength - prefix, rest, offset, length) < 0) {
            throw new Malformed("keys are out of order");
        }
        keyLength = prefix + length;
        key = Bytes.withRoom(key, keyLength);
        ShortBytes.append(rest, offset, key, prefix, length);
    }

    /** Reads with buffers of its own, as the page that names it is still in use. */
    private byte[] overflow(BlockAddress address) {
        byte[] page = new TreeWalk(source, compressor, visitor).page(address);
        if (Blocks.type(page) != Blocks.OVERFLOW
                || Blocks.cells(page) != Blocks.pageBytes(page) - Blocks.HEADER_BYTES) {
            throw new Malformed("the block at " + address.offset() + " is no overflow item");
        }
        blockBytes += address.size();
        return Arrays.copyOfRange(page, Blocks.HEADER_BYTES, Blocks.pageBytes(page));
    }
}
