package cutline.wiredtiger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Reads a table file as of its checkpoint, whether we or a stopped server wrote it. Of each entry it gives the newest
 * version in the file, which may be later than the checkpoint's time. It throws {@link CorruptFile} at the first fault.
 */
public final class TableReader {
    private final Path path;
    private final FileChannel file;

    private TableReader(Path path, FileChannel file) {
        this.path = path;
        this.file = file;
    }

    /** Gives the entries in key order. {@code checkpoint} is that setting of the table's metadata. */
    public static void scan(Path path, Compressor compressor, String checkpoint, EntryVisitor visitor) {
        open(path, reader -> {
            TreeWalk walk = new TreeWalk(reader::read, compressor, visitor);
            Checkpoint.parse(checkpoint).ifPresent(newest -> walk.walk(rootOf(newest), _ -> true));
        });
    }

    /** The value of one key. It reads one page of each level. */
    public static Optional<byte[]> find(Path path, Compressor compressor, String checkpoint, byte[] wanted) {
        List<byte[]> found = new ArrayList<>();
        EntryVisitor keepWanted = (key, keyOffset, keyLength, value, valueOffset, valueLength) -> {
            if (Arrays.equals(key, keyOffset, keyOffset + keyLength, wanted, 0, wanted.length)) {
                found.add(Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength));
            }
        };
        open(path, reader -> {
            TreeWalk walk = new TreeWalk(reader::read, compressor, keepWanted);
            Checkpoint.parse(checkpoint).ifPresent(newest -> walk.walkLeafOf(rootOf(newest), wanted));
        });
        return found.stream().findAny();
    }

    public static Optional<byte[]> findRecord(Path path, Compressor compressor, String checkpoint, long recordId) {
        byte[] key = new byte[PackedInts.MAX_BYTES];
        return find(path, compressor, checkpoint, Arrays.copyOf(key, PackedInts.put(key, 0, recordId)));
    }

    /** The id that a key of a collection with numbered records stands for. */
    public static long recordId(byte[] key, int offset) {
        return new PackedInts(key, offset).next();
    }

    /** Reads all of a file that we wrote, and requires that it is whole and holds the entries that were summed. */
    public static void verify(Path path, Compressor compressor, WrittenTable table) {
        EntrySum found = new EntrySum();
        open(path, reader -> {
            reader.verifyTree(table, new TreeWalk(reader::read, compressor, found), _ -> true, 0);
            if (!found.total().equals(table.sum())) {
                throw new Malformed("its entries are not those that were written");
            }
        });
    }

    /** Checks the rest of a file, of which {@code checkedBytes} lie under the pages for which {@code enter} is false. */
    static void verifyTop(Path path, WrittenTable table, Predicate<Subtree> enter, long checkedBytes) {
        open(
                path,
                reader -> reader.verifyTree(
                        table, new TreeWalk(reader::read, Compressor.NONE, new EntrySum()), enter, checkedBytes));
    }

    private void verifyTree(WrittenTable table, TreeWalk walk, Predicate<Subtree> enter, long checkedBytes)
            throws IOException {
        Optional<Checkpoint> checkpoint = Checkpoint.parse(table.checkpoint());
        if (file.size() != table.fileBytes()
                || file.size() != checkpoint.map(Checkpoint::fileBytes).orElse((long) Blocks.UNIT)) {
            throw new Malformed("it has " + file.size() + " bytes, and " + table.fileBytes() + " were written");
        }
        if (checkpoint.isEmpty()) {
            return;
        }
        walk.walk(rootOf(checkpoint.get()), enter);
        long treeBytes = checkedBytes + walk.blockBytes();
        BlockAddress allocated = checkpoint.get().allocated();
        BlockAddress free = checkpoint.get().free();
        long unusedBytes = free == null ? 0 : Extents.bytesListedIn(walk.page(free)) + free.size();
        if (allocated == null
                || Extents.bytesListedIn(walk.page(allocated)) != treeBytes
                || checkpoint.get().treeBytes() != treeBytes
                || Blocks.UNIT + treeBytes + allocated.size() + unusedBytes != file.size()) {
            throw new Malformed("its extent list does not match its tree");
        }
    }

    private static Subtree rootOf(Checkpoint checkpoint) {
        return new Subtree(new byte[0], checkpoint.root());
    }

    private interface Reading {
        void run(TableReader reader) throws IOException;
    }

    private static void open(Path path, Reading reading) {
        try (FileChannel file = FileChannel.open(path)) {
            TableReader reader = new TableReader(path, file);
            byte[] header = new byte[Blocks.UNIT];
            reader.read(new BlockAddress(0, Blocks.UNIT, 0), header);
            if (!Arrays.equals(header, Blocks.fileHeader())) {
                throw new Malformed("its header is damaged, or of an unknown version");
            }
            reading.run(reader);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path, e);
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new CorruptFile(path, String.valueOf(e.getMessage()), e);
        }
    }

    private void read(BlockAddress address, byte[] into) {
        ByteBuffer buffer = ByteBuffer.wrap(into, 0, address.size());
        try {
            while (buffer.hasRemaining()) {
                if (file.read(buffer, address.offset() + buffer.position()) < 0) {
                    throw new Malformed("it ends within the block at " + address.offset());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path, e);
        }
    }
}
