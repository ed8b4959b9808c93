package cutline.filebuild;

import static java.util.Objects.requireNonNull;

import cutline.filebuild.sort.RunTransfer;
import cutline.filebuild.sort.SortedRun;
import cutline.filebuild.sort.SpilledRun;
import cutline.wiredtiger.Batch;
import cutline.wiredtiger.PlacedBatch;
import java.io.DataInput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The parts that one delivery has brought one collection. They are written as they come, and count only once they are kept. */
final class Arrival implements Destination.Tables {
    private final CollectionBuild collection;
    private final Offer offer;
    private final List<OfTable> tables;

    private static final class OfTable {
        private final List<PlacedBatch> batches = new ArrayList<>();
        private final List<SpilledRun> runs = new ArrayList<>();
        private StretchResult.Parts parts = StretchResult.Parts.NONE;
    }

    /** @param offer is told where each part lies */
    Arrival(CollectionBuild collection, Offer offer) {
        this.offer = offer;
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
        offer.add(new Offer.OfBatch(number(), table, build.file(), placed));
    }

    @Override
    public void add(int table, SortedRun run) {
        TableBuild build = collection.tables().get(table);
        if (build.isOpen()) {
            note(table, requireNonNull(build.sort()).place(run));
        }
    }

    /** For a run that a peer sends. */
    void addRun(int table, DataInput sent) throws IOException {
        TableBuild build = collection.tables().get(table);
        if (build.isOpen()) {
            note(table, requireNonNull(build.sort()).place(sent));
        } else {
            RunTransfer.skip(sent);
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

    /** As far as this member can pass it on, since it has dropped the parts of any table that it has given up. */
    StretchResult.Share asHeld(StretchResult.Share share) {
        return new StretchResult.Share(
                share.collection(),
                IntStream.range(0, tables.size())
                        .mapToObj(table -> whyGivenUp(table)
                                .map(share.tables().get(table)::givenUpFor)
                                .orElse(share.tables().get(table)))
                        .toList(),
                share.marks(),
                share.orderedFrom());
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

    private void note(int table, SpilledRun placed) {
        synchronized (this) {
            tables.get(table).runs.add(placed);
            tables.get(table).parts = tables.get(table).parts.plusRun(placed.sum());
        }
        Path file = requireNonNull(collection.tables().get(table).sort()).path();
        offer.add(new Offer.OfRun(number(), table, file, placed));
    }

    private int number() {
        return collection.layout().source().number();
    }
}
