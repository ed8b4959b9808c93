package cutline.filebuild;

import static java.util.Objects.requireNonNull;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.filebuild.CollectionBuild.Described;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.DocumentPiece;
import cutline.past.DocumentPieces;
import cutline.run.Key;
import cutline.run.KeyRange;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds some collections together, so that small ones share requests and threads. It reads each source shard in turn,
 * and then finishes the tables. Now and then it lets the threads run dry, and saves its progress.
 */
final class BatchBuild implements AutoCloseable {
    /** A sort below this size is merged by one thread, beside others. */
    private static final long SMALL_SORT_BYTES = 8 << 20;
    /** Finishing a table that needs no merge is mostly waiting for the disk. */
    private static final int SYNCS_AT_ONCE = 16;

    private final BuildContext context;
    private final ClusterAt cluster;
    private final List<SourceCollection> sources;
    private final Consumer<SavedBuild.Batch> saver;
    private final Map<UUID, SourceCollection> byUuid = new HashMap<>();
    private final Map<Integer, CollectionBuild> begun = new TreeMap<>();
    private final List<String> shards;
    private final int threads;
    private int shardsRead;
    private Key from;
    private long bytesDone;
    private int takenSinceSave;
    private boolean isShardRead;
    /** A thread may outlive another's failure, and must then make no more files. */
    private boolean isClosed;

    private long savedAtNanos = System.nanoTime();

    private record Task(DocumentPiece piece, CollectionBuild collection) {}

    private record Unfinished(CollectionBuild collection, TableBuild table) {}

    BatchBuild(
            BuildContext context, ClusterAt cluster, List<SourceCollection> sources, Consumer<SavedBuild.Batch> saver) {
        this.context = context;
        this.cluster = cluster;
        this.sources = sources;
        this.saver = saver;
        this.from = KeyRange.ALL.from();
        sources.forEach(source -> source.parts().forEach(part -> byUuid.put(part.uuid(), source)));
        List<Part> parts =
                sources.stream().flatMap(source -> source.parts().stream()).toList();
        this.shards = parts.stream().map(Part::shard).distinct().sorted().toList();
        this.threads = context.threads(cluster.hasLargeDocuments(parts));
    }

    /** False if {@code saved} has numbered a capped collection on another base, as after a backup was deleted. */
    static boolean canResume(SavedBuild.Batch saved, ClusterAt cluster, List<SourceCollection> all) {
        return orderedFrom(cluster, saved.numbers().stream().map(all::get).toList())
                .equals(Objects.requireNonNullElse(saved.orderedFrom(), List.of()));
    }

    private static List<ClusterTime> orderedFrom(ClusterAt cluster, List<SourceCollection> sources) {
        return sources.stream()
                .filter(source -> source.request().keepsInsertionOrder())
                .flatMap(source -> source.parts().stream())
                .map(part -> cluster.group(part).loggedAfter())
                .toList();
    }

    void resume(SavedBuild.Batch saved) {
        shardsRead = saved.shardsRead();
        from = new Key(saved.from());
        bytesDone = saved.bytesDone();
        context.meter().advance(bytesDone);
        for (SavedBuild.Collection collection : saved.begun()) {
            SourceCollection source = sources.get(saved.numbers().indexOf(collection.number()));
            begun.put(collection.number(), CollectionBuild.resume(context, source, collection));
        }
    }

    /** In the order of {@code sources}. */
    List<Described> run() {
        while (shardsRead < shards.size()) {
            read(shards.get(shardsRead));
        }
        sources.stream().filter(source -> !begun.containsKey(source.number())).forEach(this::beginWithGivenDocuments);
        for (CollectionBuild collection : begun.values()) {
            CappedOrder.of(context, collection, threads).ifPresent(this::writeInOrder);
        }
        begun.values().forEach(CollectionBuild::giveUpUnproven);
        finishTables();
        return sources.stream()
                .map(source -> requireNonNull(begun.get(source.number())).describe())
                .toList();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        begun.values().forEach(CollectionBuild::close);
    }

    private void read(String shard) {
        List<CollectionAt> stored = sources.stream()
                .filter(source ->
                        source.parts().stream().anyMatch(part -> part.shard().equals(shard)))
                .map(source -> requireNonNull(source.stored()))
                .toList();
        DocumentPieces.Options options =
                new DocumentPieces.Options(from, context.means().pieceBytes(), context.forReading(threads));
        try (DocumentPieces pieces = new DocumentPieces(cluster, shard, stored, options)) {
            for (isShardRead = false; !isShardRead; ) {
                saveIfDue();
                takenSinceSave = 0;
                Parallel.forEach(threads, Collections.nCopies(threads, pieces), this::work);
            }
        }
        shardsRead++;
        from = KeyRange.ALL.from();
    }

    private void work(DocumentPieces pieces) {
        DocumentFeed.Writers writers = new DocumentFeed.Writers();
        Task task = take(pieces);
        while (task != null) {
            CollectionBuild collection = task.collection();
            try {
                task = feed(task, pieces, writers);
            } catch (RuntimeException e) {
                throw context.crashes().blame(collection, e);
            }
        }
    }

    /** Returns the first task of another collection. */
    private @Nullable Task feed(Task first, DocumentPieces pieces, DocumentFeed.Writers writers) {
        CollectionBuild collection = first.collection();
        Optional<CappedOrder> order = CappedOrder.of(context, collection, threads);
        if (!collection.records().isOpen()) {
            // A piece holds its memory until it has been folded.
            return foldAll(first, pieces, piece -> piece.fold((_, _, _) -> {}), () -> {});
        }
        if (order.isPresent()) {
            CappedOrder.Feed feed = order.get().new Feed();
            return foldAll(first, pieces, piece -> piece.foldCopies(feed), feed::finish);
        }
        DocumentFeed feed = new DocumentFeed(
                context, collection, collection.nextRecordId(), writers, context.sortBytesEach(threads));
        return foldAll(
                first,
                pieces,
                piece -> {
                    piece.fold(feed);
                    feed.endPiece();
                },
                feed::finish);
    }

    private @Nullable Task foldAll(Task first, DocumentPieces pieces, Consumer<DocumentPiece> fold, Runnable finish) {
        Task task = first;
        while (task != null && task.collection().equals(first.collection())) {
            fold.accept(task.piece());
            context.step();
            context.meter().advance(task.piece().estimatedBytes());
            task = take(pieces);
        }
        finish.run();
        return task;
    }

    /** Null when the shard has been read, or progress is due to be saved. */
    private synchronized @Nullable Task take(DocumentPieces pieces) {
        if (isClosed || (takenSinceSave >= threads && isSaveDue())) {
            return null;
        }
        DocumentPiece piece = pieces.take();
        Key end = piece == null ? null : piece.range().to();
        isShardRead = end == null;
        if (piece == null) {
            return null;
        }
        from = end == null ? from : end;
        takenSinceSave++;
        bytesDone += piece.estimatedBytes();
        SourceCollection source = requireNonNull(byUuid.get(piece.collection()));
        boolean inIdOrder = source.parts().size() == 1;
        return new Task(
                piece, begun.computeIfAbsent(source.number(), _ -> CollectionBuild.begin(context, source, inIdOrder)));
    }

    private synchronized void beginWithGivenDocuments(SourceCollection source) {
        CollectionBuild collection = CollectionBuild.begin(context, source, false);
        begun.put(source.number(), collection);
        DocumentFeed feed = new DocumentFeed(
                context,
                collection,
                collection.nextRecordId(),
                new DocumentFeed.Writers(),
                context.sortBytesEach(threads));
        source.request().documents().stream()
                .map(RawDocument::of)
                .forEach(document -> feed.accept(document.bytes(), document.offset(), document.length()));
        feed.endPiece();
        feed.finish();
        context.meter().advance(source.estimatedBytes());
    }

    private void writeInOrder(CappedOrder order) {
        saveIfDue();
        try {
            order.writeInOrder();
        } catch (RuntimeException e) {
            throw context.crashes().blame(order.collection(), e);
        }
    }

    private void finishTables() {
        long memory = context.mergeBytesEach(threads);
        Parallel.forEach(
                SYNCS_AT_ONCE,
                unfinished().filter(each -> each.table().sort() == null).toList(),
                each -> each.collection().finish(each.table(), 1, memory));
        Parallel.forEach(
                threads,
                unfinished()
                        .filter(each -> each.table().bytesToSort() < SMALL_SORT_BYTES)
                        .toList(),
                each -> each.collection().finish(each.table(), 1, memory));
        for (Unfinished each : unfinished().toList()) {
            saveIfDue();
            each.collection().finish(each.table(), threads, memory);
        }
    }

    private Stream<Unfinished> unfinished() {
        return begun.values().stream()
                .flatMap(collection -> collection.tables().stream()
                        .filter(TableBuild::isOpen)
                        .map(table -> new Unfinished(collection, table)));
    }

    private boolean isSaveDue() {
        return System.nanoTime() - savedAtNanos >= context.means().saveEvery().toNanos();
    }

    private void saveIfDue() {
        if (isSaveDue()) {
            saver.accept(new SavedBuild.Batch(
                    sources.stream().map(SourceCollection::number).toList(),
                    shardsRead,
                    from.bytes(),
                    bytesDone,
                    Parallel.map(SYNCS_AT_ONCE, begun.values(), CollectionBuild::save),
                    orderedFrom(cluster, sources)));
            savedAtNanos = System.nanoTime();
        }
    }
}
