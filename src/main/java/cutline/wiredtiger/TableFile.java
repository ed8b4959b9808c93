package cutline.wiredtiger;

import com.google.common.base.Throwables;
import cutline.base.Parallel;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One table's file, while any number of threads fill it. Batches lie in the file in the order in which they came, and count
 * only once they are kept. {@link #finish} sorts those, adds the top of the tree, and leaves the others' room to the server.
 *
 * <p>A fault of the disk is thrown as {@link UncheckedIOException} or {@link CorruptFile}, by whichever call comes next.
 * Syncing the folder is left to the caller.
 */
public final class TableFile implements BatchSink, AutoCloseable {
    private static final int INTERNAL_PAGE_BYTES = 4 * Blocks.UNIT;
    /** However long the separators, each level must be much smaller than the one below. */
    private static final int MIN_CHILDREN = 4;

    private final Path path;
    private final TableFormat format;
    private final TableDisk disk;
    private final DirectFile file;
    private final Preallocation preallocation;

    private final List<PlacedBatch> kept;
    /** Where each write that is in flight starts. */
    private final NavigableSet<Long> writing = new TreeSet<>();

    private long fileBytes;
    private TableSum sum;
    private @Nullable Throwable fault;

    private TableFile(Path path, TableFormat format, TableDisk disk, SavedTable saved) {
        this.path = path;
        this.format = format;
        this.disk = disk;
        this.kept = PlacedBatch.decode(saved.batches());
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

    /** Waits until the batches that have been kept are checked and synced. Others may be placed meanwhile. */
    public SavedTable save() {
        SavedTable saved;
        synchronized (this) {
            requireIntact(kept);
            saved = new SavedTable(endOfKept(), sum, PlacedBatch.encode(kept));
            awaitWritesBefore(saved.fileBytes());
        }
        writeAt(0, Blocks.fileHeader(), Blocks.UNIT);
        sync();
        return saved;
    }

    /** Completes, syncs and closes the file. No more batches may come. */
    public synchronized WrittenTable finish() {
        awaitWritesBefore(fileBytes);
        fileBytes = endOfKept();
        long topAt = fileBytes;
        Extents used = new Extents();
        kept.stream()
                .sorted(Comparator.comparingLong(PlacedBatch::offset))
                .forEach(batch -> used.add(batch.offset(), batch.end()));
        long batchBytes = used.bytes();
        List<Subtree> batches = batchesInKeyOrder();
        String checkpoint = batches.isEmpty() ? Checkpoint.settingOfEmptyTable() : writeTop(batches, used);
        writeAt(0, Blocks.fileHeader(), Blocks.UNIT);
        cutOffRest();
        sync();
        close();
        WrittenTable written = new WrittenTable(checkpoint, sum, fileBytes);
        verifyTop(written, batches, topAt, batchBytes);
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

    @Override
    public String name() {
        return path.toString();
    }

    @Override
    public TableFormat format() {
        return format;
    }

    @Override
    public TableDisk disk() {
        return disk;
    }

    @Override
    public void add(Batch batch) {
        keep(List.of(place(batch)));
    }

    /** Gives the batch the next place in the file, and has it written and checked. It is no part of the table yet. */
    public PlacedBatch place(Batch batch) {
        PlacedBatch placed;
        synchronized (this) {
            requireNoFault();
            placed = batch.placeAt(fileBytes);
            writing.add(fileBytes);
            fileBytes = placed.end();
        }
        try {
            disk.start(() -> writeEnded(placed, writeAndVerify(batch, placed)));
        } catch (RuntimeException e) {
            writeEnded(placed, e);
            throw e;
        }
        return placed;
    }

    /** Makes batches that this file has placed part of its table. */
    public synchronized void keep(List<PlacedBatch> batches) {
        kept.addAll(batches);
        batches.forEach(batch -> sum = sum.plus(batch.sum()));
    }

    /** For {@link BatchTransfer#receive}. It waits until the batch has been checked, and works after the file is closed too. */
    public void send(PlacedBatch batch, DataOutput out) throws IOException {
        synchronized (this) {
            awaitWrites(() -> writing.contains(batch.offset()));
        }
        requireIntact(List.of(batch));
        BatchTransfer.send(batch, path, disk, out);
    }

    private @Nullable Throwable writeAndVerify(Batch batch, PlacedBatch placed) {
        boolean isBuiltHere = !batch.isProven();
        try {
            preallocation.beforeWritingTo(placed.end());
            file.write(batch.buffer, placed.offset());
            if (disk.readsNextBack()) {
                file.read(batch.buffer, placed.offset());
            }
            batch.verify(placed, format.compressor());
            if (isBuiltHere) {
                disk.recent().add(placed, batch.buffer);
            }
            return null;
        } catch (IOException e) {
            return cannotWrite(e);
        } catch (Malformed | IndexOutOfBoundsException e) {
            return new CorruptFile(path, String.valueOf(e.getMessage()), e);
        } catch (RuntimeException | Error e) {
            return e;
        } finally {
            batch.discard();
        }
    }

    private synchronized void writeEnded(PlacedBatch placed, @Nullable Throwable itsFault) {
        writing.remove(placed.offset());
        if (fault == null) {
            fault = itsFault;
        }
        notifyAll();
    }

    private void awaitWritesBefore(long end) {
        awaitWrites(() -> writing.lower(end) != null);
    }

    private void awaitWrites(BooleanSupplier isInFlight) {
        try {
            while (isInFlight.getAsBoolean()) {
                wait();
            }
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
        requireNoFault();
    }

    private void requireNoFault() {
        if (fault != null) {
            Throwables.throwIfUnchecked(fault);
        }
    }

    private long endOfKept() {
        return kept.stream().mapToLong(PlacedBatch::end).max().orElse(Blocks.UNIT);
    }

    private void requireIntact(List<PlacedBatch> batches) {
        if (!batches.stream().allMatch(PlacedBatch::isIntact)) {
            throw new CorruptFile(path, "the list of its pages has changed in memory", null);
        }
    }

    private List<Subtree> batchesInKeyOrder() {
        requireIntact(kept);
        kept.sort(Comparator.comparing(batch -> batch.top().separator(), Arrays::compareUnsigned));
        for (int i = 1; i < kept.size(); i++) {
            int order = Arrays.compareUnsigned(
                    kept.get(i - 1).lastKey(), kept.get(i).top().separator());
            if (order >= 0) {
                throw new KeysOutOfOrder(name(), order == 0);
            }
        }
        return kept.stream().map(PlacedBatch::top).toList();
    }

    /** Writes the levels above the batches and then the extent lists, and returns the checkpoint's setting. */
    private String writeTop(List<Subtree> batches, Extents used) {
        long topAt = fileBytes;
        List<Subtree> level = batches;
        int generation = Subtree.LEAF_GENERATION + 1;
        while (level.size() > 1) {
            level = writeParents(level, ++generation);
        }
        used.add(topAt, fileBytes);
        BlockAddress allocated = appendBlock(used.toPage());
        Extents gaps = used.gaps();
        BlockAddress free = gaps.bytes() == 0 ? null : appendBlock(gaps.toPage());
        return new Checkpoint(level.getFirst().address(), allocated, free, fileBytes, used.bytes()).setting(generation);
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

    /** The batches have been checked, so it remains to show that the top leads to each of them, in order. */
    private void verifyTop(WrittenTable written, List<Subtree> batches, long topAt, long batchBytes) {
        Iterator<Subtree> expected = batches.iterator();
        TableReader.verifyTop(
                path,
                written,
                found -> {
                    boolean isBatch = found.address().offset() < topAt;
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

    private void cutOffRest() {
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
