package cutline.inspect;

import com.google.common.util.concurrent.Striped;
import cutline.archive.Erasure;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.fold.Folded;
import cutline.mongo.Creatable;
import cutline.mongo.Release;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import cutline.past.ViewAt;
import cutline.run.Cursor;
import cutline.store.FreshView;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Writes collections and views into a folder laid out as {@code mongodump} does it. */
public final class Export {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final Striped<Lock> APPENDING = Striped.lock(64);

    private final Supplier<ClusterAt> afresh;
    private final List<Erasure> erasures;
    private final LongAdder leftOut = new LongAdder();
    private final Path folder;
    private final LongConsumer onBytes;
    private final Set<String> mixedSeries = ConcurrentHashMap.newKeySet();
    private final List<String> remarks = new ArrayList<>();
    private volatile ClusterAt cluster;

    /** {@code afresh} gives the same time from a new view of the store: an export pins nothing, and can take days. */
    public Export(
            ClusterAt cluster, Supplier<ClusterAt> afresh, List<Erasure> erasures, Path folder, LongConsumer onBytes) {
        this.cluster = cluster;
        this.afresh = afresh;
        this.erasures = erasures;
        this.folder = folder;
        this.onBytes = onBytes;
    }

    /** Returns the number of documents written. The folder stays empty unless all are. */
    public long write(List<CollectionAt> collections, List<ViewAt> views) {
        return write(collections, views, _ -> true);
    }

    /** The same with only some {@code parts}' documents, so that several machines can share one export. */
    public long write(List<CollectionAt> collections, List<ViewAt> views, Predicate<CollectionAt.Part> parts) {
        try (PartialDump dump = new PartialDump(folder)) {
            long documents = writeFiles(new DumpFiles(dump), collections, views, parts);
            dump.publish();
            return documents;
        } catch (IOException e) {
            throw cannotWrite("a dump", e);
        }
    }

    /** After {@link #write}: how many documents it left out because they were erased. */
    public long erased() {
        return leftOut.sum();
    }

    /** After {@link #write}: a sentence for each index that will not be as it was. */
    public List<String> remarks() {
        return remarks;
    }

    private long writeFiles(
            DumpFiles files, List<CollectionAt> collections, List<ViewAt> views, Predicate<CollectionAt.Part> parts)
            throws IOException {
        Release release = Release.ofFeatures(cluster.version());
        for (ViewAt view : views) {
            writeMetadata(files, view.db(), view.name(), "view", Creatable.view(view.options()), List.of());
        }
        for (CollectionAt collection : collections) {
            files.createDocuments(collection.db(), nameOfDocuments(collection));
        }
        long documents = Piece.sum(cluster, collections, parts, piece -> write(files, piece));
        for (CollectionAt collection : collections) {
            writeMetadata(files, collection, release);
        }
        return documents;
    }

    /** A dump has a time series' buckets under this name, whichever form it had. */
    private static String nameOfDocuments(CollectionAt collection) {
        return collection.isTimeSeries() ? Namespaces.BUCKETS_PREFIX + collection.visibleName() : collection.name();
    }

    /** Every view gives the same documents in the same order, so after a fresh one the piece goes on by their count. */
    private long write(DumpFiles files, Piece piece) {
        Appender output = new Appender(files, piece.collection());
        return FreshView.retrying(
                () -> {
                    try (Cursor<Folded> cursor = new Piece(
                                    cluster.withErased(), piece.collection(), piece.part(), piece.range())
                            .inLoadOrder()) {
                        output.continueWith(cursor);
                        return output.documents;
                    }
                },
                () -> cluster = afresh.get());
    }

    private void writeMetadata(DumpFiles files, CollectionAt collection, Release release) throws IOException {
        collection
                .unevenIndexes()
                .forEach(index -> remarks.add("The shards of " + collection.namespace() + " differed in the index "
                        + index.name() + "; only what all had is kept."));
        BsonDocument options = Creatable.options(collection.options(), release);
        List<BsonDocument> indexes = collection.indexes().stream()
                .map(spec -> Creatable.asRequested(Creatable.index(spec, collection.options())))
                .toList();
        if (!collection.isTimeSeries()) {
            writeMetadata(files, collection.db(), collection.name(), "collection", options, indexes);
            return;
        }
        if (mixedSeries.contains(collection.namespace())) {
            TimeSeries.allowMixedTypes(options);
        }
        TimeSeries series = new TimeSeries(collection);
        List<BsonDocument> visible =
                series.defaultIndex().map(standard -> beside(standard, indexes, collection)).orElse(indexes).stream()
                        .map(series::index)
                        .filter(spec -> isLoadable(spec, collection))
                        .toList();
        writeMetadata(files, collection.db(), collection.visibleName(), "timeseries", options, visible);
    }

    /** On a time series the server takes no collation beside a partial filter, and {@code mongorestore} names one if the series has one. */
    private boolean isLoadable(BsonDocument spec, CollectionAt series) {
        boolean refused =
                spec.containsKey("partialFilterExpression") && series.options().containsKey("collation");
        if (refused) {
            BsonDocument request = spec.clone();
            request.remove("collation");
            remarks.add("Left out, as mongorestore cannot make it: a partial index of " + series.db() + "."
                    + series.visibleName() + ". Give createIndexes " + request.toJson());
        }
        return !refused;
    }

    /** A dump cannot drop, hide or rename the index that the server makes, and {@code mongorestore} fails on its twin. */
    private List<BsonDocument> beside(BsonDocument standard, List<BsonDocument> indexes, CollectionAt series) {
        // Some releases give it no collation, whatever the series has.
        BsonDocument plain = standard.clone();
        plain.remove("collation");
        if (indexes.stream()
                .anyMatch(spec -> Stream.of(standard, plain)
                        .anyMatch(own -> Definitions.differentIndex(List.of(own), List.of(spec))
                                .isEmpty()))) {
            return indexes;
        }
        remarks.add(series.db() + "." + series.visibleName() + " will get the server's own index "
                + CatalogEntry.indexName(standard) + ", which it had dropped, hidden or named otherwise.");
        return indexes.stream()
                .filter(spec -> !Definitions.sameIndex(standard, spec, "hidden"))
                .toList();
    }

    private static void writeMetadata(
            DumpFiles files, String db, String name, String type, BsonDocument options, List<BsonDocument> indexes)
            throws IOException {
        files.writeMetadata(
                db, name, Fields.of("options", options, "indexes", indexes, "collectionName", name, "type", type));
    }

    private Failure cannotWrite(String what, IOException cause) {
        return new Failure("cannot write " + what + " into " + folder + ": " + cause, cause);
    }

    /** What one piece has added to its collection's file. */
    private final class Appender {
        private final Path file;
        private final CollectionAt collection;
        private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        private final ErasedDocuments erased;
        private long documents;
        private long read;

        Appender(DumpFiles files, CollectionAt collection) {
            this.file = files.documents(collection.db(), nameOfDocuments(collection));
            this.collection = collection;
            this.erased = ErasedDocuments.among(
                    erasures, collection.namespace(), collection.uuid(), cluster.time(), cluster.time());
        }

        void continueWith(Cursor<Folded> cursor) {
            for (long passed = 0; passed < read; passed++) {
                cursor.next();
            }
            while (cursor.hasNext()) {
                byte[] document = cursor.next().bytes();
                read++;
                if (erased.contains(RawDocument.of(document))) {
                    leftOut.increment();
                    continue;
                }
                buffer.writeBytes(document);
                documents++;
                if (collection.isTimeSeries() && TimeSeries.mixesTypes(document)) {
                    mixedSeries.add(collection.namespace());
                }
                if (buffer.size() >= BUFFER_BYTES) {
                    flush();
                }
            }
            flush();
        }

        /** A collection's pieces take turns, each with whole documents. */
        private void flush() {
            Lock turn = APPENDING.get(file);
            turn.lock();
            try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
                buffer.writeTo(out);
            } catch (IOException e) {
                throw cannotWrite(collection.namespace(), e);
            } finally {
                turn.unlock();
            }
            onBytes.accept(buffer.size());
            buffer.reset();
        }
    }
}
