package cutline.filebuild;

import cutline.filebuild.sort.SortBuffer;
import cutline.filebuild.sort.SortedRun;
import cutline.wiredtiger.Batch;
import cutline.wiredtiger.BatchSink;
import cutline.wiredtiger.PartWriter;
import cutline.wiredtiger.TableDisk;
import cutline.wiredtiger.TableFormat;
import cutline.wiredtiger.TableSum;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** What one stretch gives one table. Its threads add to it through {@link TableFeed}s. */
final class TableShare implements BatchSink {
    private final int number;
    private final CollectionLayout.Table layout;
    private final TableDisk disk;
    private final Destination.Tables out;
    private final long sortBytes;
    /** Gathers what the threads have left over, so that a sort has few runs. Null if the table has none. */
    private final @Nullable SortBuffer rests;

    private TableSum contents = TableSum.EMPTY;
    private StretchResult.Parts parts = StretchResult.Parts.NONE;
    private volatile @Nullable String givenUp;

    TableShare(int number, CollectionLayout.Table layout, TableDisk disk, Destination.Tables out, long sortBytes) {
        this.number = number;
        this.layout = layout;
        this.disk = disk;
        this.out = out;
        this.sortBytes = sortBytes;
        this.rests = layout.comesInOrder() ? null : newBuffer();
        this.givenUp = out.whyGivenUp(number).orElse(null);
    }

    /** It uses the thread's {@code writer} if the entries come in order, and else one of its {@code spares}. */
    TableFeed newFeed(PartWriter writer, Deque<SortBuffer> spares) {
        if (rests == null) {
            return new TableFeed.InOrder(this, writer);
        }
        SortBuffer buffer = newBuffer();
        if (!spares.isEmpty() && !buffer.inherit(spares.remove())) {
            spares.clear();
        }
        return new TableFeed.ThroughSort(buffer, rests, spares);
    }

    boolean isOpen() {
        return givenUp == null;
    }

    void giveUp(String reason) {
        givenUp = reason;
    }

    synchronized void addToContents(TableSum more) {
        contents = contents.plus(more);
    }

    /** Every feed has been flushed. */
    StretchResult.Table end() {
        if (rests != null && isOpen()) {
            rests.spill();
        }
        synchronized (this) {
            return new StretchResult.Table(contents, parts, givenUp);
        }
    }

    @Override
    public String name() {
        return layout.file();
    }

    @Override
    public TableFormat format() {
        return layout.format();
    }

    @Override
    public TableDisk disk() {
        return disk;
    }

    @Override
    public void add(Batch batch) {
        synchronized (this) {
            parts = parts.plus(batch);
        }
        out.add(number, batch);
    }

    private void add(SortedRun run) {
        synchronized (this) {
            parts = parts.plusRun(run.sum());
        }
        out.add(number, run);
    }

    private SortBuffer newBuffer() {
        return new SortBuffer(sortBytes, layout.isUnique(), this::add);
    }
}
