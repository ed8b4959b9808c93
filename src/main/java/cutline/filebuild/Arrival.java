package cutline.filebuild;

import static java.util.Objects.requireNonNull;

import cutline.filebuild.sort.SortedRun;
import cutline.filebuild.sort.SpilledRun;
import cutline.wiredtiger.Batch;
import cutline.wiredtiger.PlacedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The parts that one delivery has brought one collection. They are written as they come, and count only once they are kept. */
final class Arrival implements Destination.Tables {
    private final CollectionBuild collection;
    private final List<OfTable> tables;

    private static final class OfTable {
        private final List<PlacedBatch> batches = new ArrayList<>();
        private final List<SpilledRun> runs = new ArrayList<>();
        private StretchResult.Parts parts = StretchResult.Parts.NONE;
    }

    Arrival(CollectionBuild collection) {
        this.collection = collection;
        this.tables =
                Stream.generate(OfTable::new).limit(collection.tables().size()).toList();
    }

    @Override
    public void add(int table, Batch batch) {
        TableBuild build = collection.tables().get(table);
        if (!build.isOpen()) {
            batch.discard();
            return;
        }
        PlacedBatch placed = build.file().place(batch);
        synchronized (this) {
            tables.get(table).batches.add(placed);
            tables.get(table).parts = tables.get(table).parts.plus(batch);
        }
    }

    @Override
    public void add(int table, SortedRun run) {
        TableBuild build = collection.tables().get(table);
        if (build.isOpen()) {
            SpilledRun placed = requireNonNull(build.sort()).place(run);
            synchronized (this) {
                tables.get(table).runs.add(placed);
                tables.get(table).parts = tables.get(table).parts.plus(run);
            }
        }
    }

    @Override
    public Optional<String> whyGivenUp(int table) {
        return collection.tables().get(table).givenUp();
    }

    /** Whether it has just the parts that {@code share} tells of, and they fit those of other stretches. */
    synchronized boolean matches(StretchResult.Share share) {
        return share.orderedFrom().equals(collection.layout().source().orderedFrom())
                && IntStream.range(0, tables.size())
                        .allMatch(table -> whyGivenUp(table).isPresent()
                                || share.tables().get(table).givenUp() != null
                                || share.tables().get(table).parts().equals(tables.get(table).parts));
    }

    /** Makes them part of the collection. */
    synchronized void keep(StretchResult.Share share) {
        collection.marks().add(share.marks());
        for (int table = 0; table < tables.size(); table++) {
            TableBuild build = collection.tables().get(table);
            StretchResult.Table told = share.tables().get(table);
            if (told.givenUp() != null) {
                build.giveUp(told.givenUp());
            } else if (build.isOpen()) {
                build.keep(tables.get(table).batches, tables.get(table).runs, told.contents());
            }
        }
    }
}
