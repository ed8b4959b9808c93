package cutline.wiredtiger;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import cutline.base.Parallel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One table's file, while {@link PartWriter}s on any number of threads fill it. Their batches lie in the file in the order
 * in which they came, with no gaps. {@link #finish} sorts them and adds the top of the tree.
 *
 * <p>A fault of the disk is thrown as {@link UncheckedIOException} or {@link CorruptFile}, by whichever call comes next.
 * Syncing the folder is left to the caller.
 */
public final class TableFile implements AutoCloseable {
    private static final int INTERNAL_PAGE_BYTES = 4 * Blocks.UNIT;
    /** However long the separators, each level must be much smaller than the one below. */
    private static final int MIN_CHILDREN = 4;

    private final Path path;
    private final TableFormat format;
    private final TableDisk disk;
    private final DirectFile file;
    private final Preallocation preallocation;

    private final List<WrittenPart> parts;
    private long fileBytes;
    private TableSum sum;
    private int openParts;
    private int writesInFlight;
    private @Nullable Throwable fault;

    private TableFile(Path path, TableFormat format, TableDisk disk, SavedTable saved) {
        this.path = path;
        this.format = format;
        this.disk = disk;
        this.parts = WrittenPart.decode(saved.parts());
        // The header's place is kept free until the table is saved or finished.
        this.fileBytes = Math.max(saved.fileBytes(), Blocks.UNIT);
        this.sum = saved.sum();
        this.preallocation = new Preallocation(path, saved.fileBytes());
        try {
            this.file = DirectFile.open(path, saved.fileBytes());
        } catch (IOException e) {
            throw cannotWrite(e);
        }
    }

    /** Replaces any file of that name. */
    public static TableFile create(Path path, TableFormat format, TableDisk disk) {
        return new TableFile(path, format, disk, new SavedTable(0, TableSum.EMPTY, new byte[0]));
    }

    /** Discards whatever was written after {@code saved}. */
    public static TableFile reopen(Path path, TableFormat format, TableDisk disk, SavedTable saved) {
        return new TableFile(path, format, disk, saved);
    }

    /** Waits until all parts are checked and synced. None may be open. */
    public synchronized SavedTable save() {
        awaitWrites();
        writeAt(0, Blocks.fileHeader(), Blocks.UNIT);
        sync();
        return new SavedTable(fileBytes, sum, WrittenPart.encode(parts));
    }

    /** Completes, syncs and closes the file. No part may be open. */
    public synchronized WrittenTable finish() {
        awaitWrites();
        long batchBytes = fileBytes - Blocks.UNIT;
        List<Subtree> batches = batchesInKeyOrder();
        String checkpoint = batches.isEmpty() ? Checkpoint.settingOfEmptyTable() : writeTop(batches);
        writeAt(0, Blocks.fileHeader(), Blocks.UNIT);
        cutOffPreallocated();
        sync();
        close();
        WrittenTable written = new WrittenTable(checkpoint, sum, fileBytes);
        verifyTop(written, batches, batchBytes);
        return written;
    }

    /** Leaves the file as it is. Writes that are in flight may fail, unnoticed. */
    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw cannotWrite(e);
        }
    }

    Path path() {
        return path;
    }

    TableFormat format() {
        return format;
    }

    TableDisk disk() {
        return disk;
    }

    synchronized void partBegun() {
        openParts++;
    }

    synchronized void partEnded(@Nullable WrittenPart part) {
        openParts--;
        if (part != null) {
            parts.add(part);
        }
    }

    /** Gives the batch the next place in the file, and has it written and read back. Returns its top. */
    Subtree append(Batch batch) {
        long offset;
        Subtree top;
        synchronized (this) {
            requireNoFault();
            offset = fileBytes;
            top = batch.placeAt(offset);
            fileBytes += batch.buffer.limit();
            sum = sum.plus(batch.sum);
            writesInFlight++;
        }
        try {
            disk.start(() -> writeEnded(writeAndVerify(batch, top, offset)));
        } catch (RuntimeException e) {
            writeEnded(e);
            throw e;
        }
        return top;
    }

    private @Nullable Throwable writeAndVerify(Batch batch, Subtree top, long offset) {
        try {
            preallocation.beforeWritingTo(offset + batch.buffer.limit());
            file.write(batch.buffer, offset);
            file.read(batch.buffer, offset);
            batch.verify(top, offset, format.compressor());
            return null;
        } catch (IOException e) {
            return cannotWrite(e);
        } catch (Malformed | IndexOutOfBoundsException e) {
            return new CorruptFile(path, String.valueOf(e.getMessage()), e);
        } catch (RuntimeException | Error e) {
            return e;
        } finally {
            disk.giveBack(batch.buffer);
        }
    }

    private synchronized void writeEnded(@Nullable Throwable itsFault) {
        writesInFlight--;
        if (fault == null) {
            fault = itsFault;
        }
        notifyAll();
    }

    private void awaitWrites() {
        try {
            while (writesInFlight > 0) {
                wait();
            }
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
        requireNoFault();
        checkState(openParts == 0, "a part of %s is still open", path);
    }

    private void requireNoFault() {
        if (fault != null) {
            Throwables.throwIfUnchecked(fault);
        }
    }

    private List<Subtree> batchesInKeyOrder() {
        parts.sort(Comparator.comparing(WrittenPart::firstKey, Arrays::compareUnsigned));
        for (int i = 1; i < parts.size(); i++) {
            int order = Arrays.compareUnsigned(
                    parts.get(i - 1).lastKey(), parts.get(i).firstKey());
            if (order >= 0) {
                throw new KeysOutOfOrder(path, order == 0);
            }
        }
        return parts.stream().flatMap(part -> part.batches().stream()).toList();
    }

    /** Writes the levels above the batches and then the extent list, and returns the checkpoint's setting. */
    private String writeTop(List<Subtree> batches) {
        List<Subtree> level = batches;
        int generation = Subtree.LEAF_GENERATION + 1;
        while (level.size() > 1) {
            level = writeParents(level, ++generation);
        }
        long treeBytes = fileBytes - Blocks.UNIT;
        BlockAddress allocated = appendBlock(Checkpoint.extentList(treeBytes));
        return new Checkpoint(level.getFirst().address(), allocated, fileBytes, treeBytes).setting(generation);
    }

    private List<Subtree> writeParents(List<Subtree> level, int generation) {
        List<Subtree> parents = new ArrayList<>();
        for (int start = 0, end = 0; start < level.size(); start = end) {
            for (int bytes = 0;
                    end < level.size() && (bytes < INTERNAL_PAGE_BYTES || end - start < MIN_CHILDREN);
                    end++) {
                bytes += level.get(end).bytesInParent();
            }
            BlockAddress address = appendBlock(Subtree.parentOf(level.subList(start, end), generation));
            parents.add(new Subtree(level.get(start).separator(), address));
        }
        return parents;
    }

    private BlockAddress appendBlock(byte[] page) {
        BlockAddress address = Blocks.seal(page, Blocks.pageBytes(page), fileBytes);
        writeAt(fileBytes, page, address.size());
        fileBytes += address.size();
        return address;
    }

    private void writeAt(long offset, byte[] bytes, int length) {
        ByteBuffer buffer = disk.borrow(length);
        try {
            file.write(buffer.put(bytes, 0, length).flip(), offset);
        } catch (IOException e) {
            throw cannotWrite(e);
        } finally {
            disk.giveBack(buffer);
        }
    }

    /** The batches have been read back, so it remains to show that the top leads to each of them, in order. */
    private void verifyTop(WrittenTable written, List<Subtree> batches, long batchBytes) {
        Iterator<Subtree> expected = batches.iterator();
        TableReader.verifyTop(
                path,
                written,
                found -> {
                    boolean isBatch = found.address().offset() < Blocks.UNIT + batchBytes;
                    if (isBatch
                            && !(expected.hasNext()
                                    && isReachedAs(
                                            expected.next(),
                                            found,
                                            batches.getFirst().address()))) {
                        throw new Malformed("the top of its tree leads to a wrong page");
                    }
                    return !isBatch;
                },
                batchBytes);
        if (expected.hasNext()) {
            throw new CorruptFile(path, "the top of its tree leaves out a page", null);
        }
    }

    /** No page stores a separator for the very first. */
    private static boolean isReachedAs(Subtree batch, Subtree found, BlockAddress first) {
        return found.address().equals(batch.address())
                && (found.address().equals(first) || Arrays.equals(found.separator(), batch.separator()));
    }

    private void cutOffPreallocated() {
        try {
            file.truncate(fileBytes);
        } catch (IOException e) {
            throw cannotWrite(e);
        }
    }

    private void sync() {
        try {
            file.sync();
        } catch (IOException e) {
            throw cannotWrite(e);
        }
    }

    private UncheckedIOException cannotWrite(IOException cause) {
        return new UncheckedIOException("cannot write " + path + ": " + cause.getMessage(), cause);
    }
}
