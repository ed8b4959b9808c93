package cutline.filebuild;

import com.google.common.base.Preconditions;
import cutline.bson.BsonOutput;
import cutline.filebuild.sort.ExternalSort;
import cutline.filebuild.sort.SortedEntries;
import cutline.fold.Folded;
import cutline.fold.Position;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * A capped collection's record ids are its order. So its documents are first sorted by {@link Position}, and only then become
 * records and index entries.
 */
record CappedOrder(BuildContext context, CollectionBuild collection, TableBuild unordered, int threads) {
    private static final int DOCUMENTS_A_STEP = 1024;

    /** One thread's way into the sort. */
    static final class Feed implements Consumer<Folded> {
        private final TableFeed unordered;
        private final BsonOutput entry = new BsonOutput(0);

        Feed(TableFeed unordered) {
            this.unordered = unordered;
        }

        /** The place alone counts as the entry's fields, so that documents which share one come out in one range. */
        @Override
        public void accept(Folded document) {
            byte[] id = document.key().id();
            entry.clear();
            entry.putBigEndian(document.position().place(), Long.BYTES);
            entry.putBigEndian(document.position().ordinal() - Position.NO_ORDINAL, Long.BYTES);
            entry.put(id, 0, id.length);
            int keyEnd = entry.size();
            entry.put(document.bytes(), 0, document.bytes().length);
            unordered.add(entry.array(), Long.BYTES, keyEnd, entry.size());
        }

        void finish() {
            unordered.flush();
        }
    }

    /** Empty unless the collection's documents have yet to be put in order. */
    static Optional<CappedOrder> of(BuildContext context, CollectionBuild collection, int threads) {
        return collection.unordered().map(table -> new CappedOrder(context, collection, table, threads));
    }

    /** A first pass counts each range, so that all can be written at once, with no gap in the record ids. */
    void writeInOrder() {
        NavigableMap<Integer, Long> counts = new ConcurrentSkipListMap<>();
        merge((entries, range) -> counts.put(range, count(entries)));
        if (unordered.isOpen()) {
            merge((entries, range) -> write(
                    entries,
                    1
                            + counts.headMap(range).values().stream()
                                    .mapToLong(Long::longValue)
                                    .sum(),
                    Objects.requireNonNull(counts.get(range))));
        }
        unordered.discard();
    }

    private void merge(ObjIntConsumer<SortedEntries> consumer) {
        sort().merge(threads, context.forReading(threads).memoryBytes() / threads, context::step, consumer);
    }

    private long count(SortedEntries entries) {
        long count = 0;
        for (Position last = Position.NONE; entries.next(); count++) {
            ByteBuffer key = ByteBuffer.wrap(entries.bytes(), entries.keyAt(), entries.keyLength());
            Position position = new Position(key.getLong(), key.getLong() + Position.NO_ORDINAL);
            if (position.tiesWith(last)) {
                collection.giveUp("the store does not have the order of all its documents");
            }
            last = position;
            if (count % DOCUMENTS_A_STEP == 0) {
                context.step();
            }
        }
        return count;
    }

    private void write(SortedEntries entries, long firstId, long count) {
        Arrival arrival = new Arrival(collection, new Offer());
        CollectionShare share =
                new CollectionShare(context, collection.layout(), RecordIds.from(firstId), arrival, threads);
        DocumentFeed feed = new DocumentFeed(context, share, new DocumentFeed.Writers(), Long.MAX_VALUE);
        long written = 0;
        for (; entries.next(); written++) {
            int document = entries.keyAt() + entries.keyLength();
            feed.accept(entries.bytes(), document, entries.end() - document);
        }
        feed.finish();
        Preconditions.checkState(written == count, "two passes cut a sort differently");
        arrival.keep(share.end());
    }

    private ExternalSort sort() {
        return Objects.requireNonNull(unordered.sort());
    }
}
