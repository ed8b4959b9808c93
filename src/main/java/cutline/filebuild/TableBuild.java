package cutline.filebuild;

import static java.util.Objects.requireNonNull;

import cutline.filebuild.BuiltCollection.BuiltTable;
import cutline.filebuild.sort.ExternalSort;
import cutline.filebuild.sort.SortedEntries;
import cutline.filebuild.sort.SpilledRun;
import cutline.wiredtiger.PartWriter;
import cutline.wiredtiger.PlacedBatch;
import cutline.wiredtiger.TableFile;
import cutline.wiredtiger.TableSum;
import cutline.wiredtiger.WrittenTable;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One table of a collection that is being built. It starts open, taking either batches or sorted runs, and
 * ends either built or given up.
 */
final class TableBuild implements AutoCloseable {
    private static final String SPILL_SUFFIX = ".spill";
    private static final int BYTES_A_STEP = 1 << 19;

    private final BuildContext context;
    private final String name;
    private final CollectionLayout.Table shape;
    private final @Nullable TableFile file;
    private final @Nullable ExternalSort sort;
    private TableSum contents;
    private volatile @Nullable BuiltTable built;
    private volatile @Nullable String givenUp;

    TableBuild(BuildContext context, CollectionLayout.Table shape) {
        this.context = context;
        this.name = shape.file();
        this.shape = shape;
        this.file = TableFile.create(context.folder().file(name), shape.format(), context.disk());
        this.sort = shape.comesInOrder() ? null : openSort(ExternalSort.Saved.NOTHING);
        this.contents = TableSum.EMPTY;
    }

    TableBuild(BuildContext context, CollectionLayout.Table shape, SavedBuild.Table saved) {
        this.context = context;
        this.name = saved.file();
        this.shape = shape;
        this.file = saved.open() == null
                ? null
                : TableFile.reopen(context.folder().file(name), shape.format(), context.disk(), saved.open());
        this.sort = saved.sort() == null ? null : openSort(saved.sort());
        this.contents = saved.contents();
        this.built = saved.built();
        this.givenUp = saved.givenUp();
    }

    static String spillFile(String table) {
        return table + SPILL_SUFFIX;
    }

    boolean isOpen() {
        return built == null && givenUp == null;
    }

    TableFile file() {
        return requireNonNull(file);
    }

    /** Null if its entries come in order. */
    @Nullable
    ExternalSort sort() {
        return sort;
    }

    long bytesToSort() {
        return sort == null ? 0 : sort.bytes();
    }

    /** For an index, its entries without their record ids. For records, what was written. */
    synchronized TableSum contents() {
        return contents;
    }

    /** Makes what its file and its sort have placed part of it. */
    void keep(List<PlacedBatch> batches, List<SpilledRun> runs, TableSum theirContents) {
        file().keep(batches);
        if (sort != null) {
            sort.keep(runs);
        }
        addToContents(theirContents);
    }

    private synchronized void addToContents(TableSum more) {
        contents = contents.plus(more);
    }

    void giveUp(String reason) {
        givenUp = reason;
    }

    /** Its files go at the next save. */
    void discard() {
        giveUp("it has served its purpose");
        close();
    }

    Optional<String> givenUp() {
        return Optional.ofNullable(givenUp);
    }

    BuiltTable built() {
        return requireNonNull(built);
    }

    /** Syncs what has been kept. Nothing may be kept meanwhile. */
    SavedBuild.Table save() {
        return isOpen()
                ? new SavedBuild.Table(name, contents(), file().save(), sort == null ? null : sort.save(), null, null)
                : new SavedBuild.Table(name, contents(), null, null, givenUp == null ? built : null, givenUp);
    }

    /** Writes what was sorted, and ends the file. */
    void finish(int threads, long memoryBytesEach) {
        if (sort != null) {
            sort.merge(threads, memoryBytesEach, context::step, (entries, _) -> write(entries));
        }
        WrittenTable written = file().finish();
        if (shape.holdsRecords()) {
            addToContents(written.sum());
        }
        if (written.sum().entries() != contents().entries()) {
            throw new IllegalStateException(name + " has " + written.sum().entries() + " entries, and should have "
                    + contents().entries());
        }
        built = new BuiltTable(name, written.checkpoint(), written.sum().entries(), written.fileBytes());
        close();
        context.step();
    }

    @Override
    public void close() {
        try (TableFile _ = file;
                ExternalSort _ = sort) {
            // Both are closed, even if one fails.
        }
    }

    private ExternalSort openSort(ExternalSort.Saved saved) {
        return new ExternalSort(context.folder().file(spillFile(name)), shape.isUnique(), saved);
    }

    private void write(SortedEntries entries) {
        PartWriter part = new PartWriter();
        part.begin(file());
        DuplicateCheck duplicates = shape.isUnique() ? new DuplicateCheck() : null;
        Repeats repeats = shape.getsRepeats() ? new Repeats() : null;
        while (writeSome(entries, part, duplicates, repeats)) {
            context.meter().merged(BYTES_A_STEP);
            context.step();
        }
        part.end();
        if (repeats != null) {
            addToContents(repeats.sum().negated());
        }
    }

    private static boolean writeSome(
            SortedEntries entries, PartWriter part, @Nullable DuplicateCheck duplicates, @Nullable Repeats repeats) {
        for (int written = 0; written < BYTES_A_STEP; ) {
            if (!entries.next()) {
                return false;
            }
            byte[] bytes = entries.bytes();
            int key = entries.keyAt();
            int value = key + entries.keyLength();
            int end = entries.end();
            if (duplicates != null) {
                duplicates.require(bytes, key, key + entries.fieldsLength());
            }
            if (repeats == null || !repeats.isOne(entries)) {
                part.add(bytes, key, value - key, bytes, value, end - value);
            }
            written += end - key;
        }
        return true;
    }

    /** Remembers the fields of the entry before. */
    private static final class DuplicateCheck {
        private byte[] previous = new byte[0];
        private int length = -1;

        void require(byte[] bytes, int from, int fieldsEnd) {
            if (length == fieldsEnd - from && Arrays.equals(previous, 0, length, bytes, from, fieldsEnd)) {
                throw new DuplicateKey();
            }
            length = fieldsEnd - from;
            if (previous.length < length) {
                previous = new byte[2 * length];
            }
            System.arraycopy(bytes, from, previous, 0, length);
        }
    }

    /** Two entries of a unique table have equal fields. */
    static final class DuplicateKey extends RuntimeException {}
}
