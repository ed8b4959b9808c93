package cutline.filebuild;

import cutline.bson.BsonOutput;
import cutline.filebuild.sort.SortBuffer;
import cutline.index.BucketEra;
import cutline.index.IndexEntries;
import cutline.index.IndexEntry;
import cutline.index.NotWritable;
import cutline.index.RecordKey;
import cutline.past.DocumentSink;
import cutline.wiredtiger.EntrySum;
import cutline.wiredtiger.PartWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the documents of one piece, which one thread folds, into one collection's records and index entries. */
final class DocumentFeed implements DocumentSink {
    private static final int BYTES_A_STEP = 1 << 20;

    /** A thread works for several round trips on this much. */
    private static final int BYTES_A_QUESTION = 512 << 10;

    private final BuildContext context;
    private final CollectionShare collection;
    private final IndexEntries ofSmall;
    /** Apart, for buckets that cannot be witnesses, so that another is one even if they had the same arrays first. */
    private final IndexEntries ofLarge;

    private final NumberedRecords numbered;
    private final RecordKey recordKey;
    private final BsonOutput clusteredRecord = new BsonOutput(0);
    /** Null unless the collection is clustered. */
    private final @Nullable TableFeed keyed;
    /** Null for an index that had been given up already. */
    private final @Nullable TableFeed[] indexes;

    private final EntrySum[] contents;
    private final boolean asksServer;
    /** Small documents that wait to be asked about together. */
    private final List<byte[]> unasked = new ArrayList<>();

    /** They are weighed together, as that may ask a server, and each piece finds its own. */
    private final List<byte[]> witnesses = new ArrayList<>();

    private int witnessBytes;
    private int unaskedBytes;
    private boolean isGivenUp;
    private int sinceStep;

    /** A thread's writers and sort buffers outlast its feeds, as it meets thousands of pieces. */
    record Writers(PartWriter records, PartWriter ids, Deque<SortBuffer> spares) {
        Writers() {
            this(new PartWriter(), new PartWriter(), new ArrayDeque<>());
        }
    }

    /** @param expectedBytes about how much it will be given */
    DocumentFeed(BuildContext context, CollectionShare collection, Writers writers, long expectedBytes) {
        this.context = context;
        this.collection = collection;
        this.ofSmall = new IndexEntries(
                collection.request().indexes(), context.means().keyServer(), context.words(), this::addEntry);
        this.ofLarge = new IndexEntries(
                collection.request().indexes(), context.means().keyServer(), context.words(), this::addEntry);
        this.asksServer = ofSmall.asksServer() || collection.hasCollatedKeys();
        this.recordKey = collection.hasCollatedKeys()
                ? RecordKey.asking(
                        collection.request().options(), context.means().keyServer())
                : new RecordKey(collection.request().options());
        this.numbered = collection.newNumbering(writers.records(), expectedBytes);
        this.keyed = collection.request().isClustered()
                ? feed(collection.records(), writers.records(), writers.spares())
                : null;
        this.indexes = new TableFeed[collection.request().indexes().size()];
        this.contents = new EntrySum[indexes.length];
        for (int index = 0; index < indexes.length; index++) {
            indexes[index] = feed(collection.index(index), writers.ids(), writers.spares());
            contents[index] = new EntrySum();
        }
        this.isGivenUp = !collection.records().isOpen();
    }

    @Override
    public void accept(byte[] bytes, int offset, int length) {
        if (!asksServer || isGivenUp) {
            add(bytes, offset, length);
        } else if (length > BYTES_A_QUESTION || !canBeWitness(bytes, offset)) {
            addUnasked(); // The ids must stay in order.
            if (collection.hasCollatedKeys()) {
                askForRecordKeys(List.of(Arrays.copyOfRange(bytes, offset, offset + length)));
            }
            add(bytes, offset, length);
        } else {
            unasked.add(Arrays.copyOfRange(bytes, offset, offset + length));
            unaskedBytes += length;
            if (unaskedBytes >= BYTES_A_QUESTION) {
                addUnasked();
            }
        }
    }

    /**
     * Staging takes a bucket of mixed types only after a command to all shards, which must wait for the restarts. With a hidden
     * bucket in it, no member could be restarted.
     */
    private boolean canBeWitness(byte[] bytes, int offset) {
        return !recordKey.isMixedBucket(bytes, offset) && !recordKey.isHiddenBucket(bytes, offset);
    }

    private void addUnasked() {
        if (!unasked.isEmpty()) {
            askForRecordKeys(unasked);
            ofSmall.askAhead(unasked);
            unasked.forEach(document -> add(document, 0, document.length));
            unasked.clear();
            unaskedBytes = 0;
            context.step();
        }
    }

    private void askForRecordKeys(List<byte[]> documents) {
        try {
            recordKey.askAhead(documents);
        } catch (NotWritable refused) {
            giveUp(refused);
        }
    }

    private void giveUp(NotWritable doubt) {
        collection.giveUp(String.valueOf(doubt.getMessage()));
        isGivenUp = true;
    }

    private void add(byte[] bytes, int offset, int length) {
        if (!isGivenUp) {
            boolean isSmall = canBeWitness(bytes, offset);
            IndexEntries entries = isSmall ? ofSmall : ofLarge;
            boolean isWitness = keyed == null
                    ? entries.add(bytes, offset, numbered.add(bytes, offset, length))
                    : addClustered(keyed, entries, bytes, offset, length);
            if (isWitness && isSmall) {
                witnesses.add(Arrays.copyOfRange(bytes, offset, offset + length));
                witnessBytes += length;
                if (witnessBytes >= BYTES_A_QUESTION) {
                    shareWitnesses();
                }
            }
        }
        sinceStep += length;
        if (sinceStep >= BYTES_A_STEP) {
            sinceStep = 0;
            context.step();
        }
    }

    private void shareWitnesses() {
        collection.marks().witnesses().addAll(witnesses);
        witnesses.clear();
        witnessBytes = 0;
    }

    private void shareGivenUp() {
        context.crashes().review(ofSmall);
        context.crashes().review(ofLarge);
        for (int index = 0; index < indexes.length; index++) {
            int number = index;
            ofSmall.givenUp(index)
                    .or(() -> ofLarge.givenUp(number))
                    .ifPresent(reason -> collection.giveUpIndex(number, reason));
        }
    }

    /** Its last call. */
    void finish() {
        addUnasked();
        shareGivenUp();
        shareWitnesses();
        collection.marks().witnesses().addArraysOf(ofLarge);
        numbered.flush();
        feeds().forEach(TableFeed::flush);
        for (int index = 0; index < indexes.length; index++) {
            collection.index(index).addToContents(contents[index].total());
        }
    }

    private boolean addClustered(TableFeed records, IndexEntries entries, byte[] bytes, int offset, int length) {
        try {
            recordKey.of(bytes, offset);
        } catch (NotWritable doubt) {
            giveUp(doubt);
            return false;
        }
        if (recordKey.era() != BucketEra.USUAL) {
            collection.marks().note(recordKey.era());
        }
        if (recordKey.isMixedBucket(bytes, offset)) {
            collection.marks().noteMixedBucket();
        }
        clusteredRecord.clear();
        clusteredRecord.put(recordKey.bytes(), 0, recordKey.length());
        clusteredRecord.put(bytes, offset, offset + length);
        records.add(clusteredRecord.array(), recordKey.length(), recordKey.length(), clusteredRecord.size());
        return entries.addClustered(bytes, offset, recordKey.bytes(), recordKey.length());
    }

    private void addEntry(int index, IndexEntry entry) {
        TableFeed feed = indexes[index];
        if (feed != null) {
            byte[] bytes = entry.bytes();
            feed.add(bytes, entry.fieldsEnd(), entry.keyEnd(), entry.end());
            contents[index].add(
                    bytes, 0, entry.fieldsEnd(), bytes, entry.recordIdEnd(), entry.end() - entry.recordIdEnd());
        }
    }

    private Stream<TableFeed> feeds() {
        return Stream.concat(Stream.ofNullable(keyed), Arrays.stream(indexes).flatMap(Stream::ofNullable));
    }

    private static @Nullable TableFeed feed(TableShare table, PartWriter part, Deque<SortBuffer> spares) {
        return table.isOpen() ? table.newFeed(part, spares) : null;
    }
}
