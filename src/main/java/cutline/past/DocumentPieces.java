package cutline.past;

import static java.util.Objects.requireNonNull;

import cutline.base.Budget;
import cutline.bson.RawDocument;
import cutline.fold.Folded;
import cutline.fold.FoldedDocuments;
import cutline.past.CollectionAt.Part;
import cutline.run.Cutting;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunPiece;
import cutline.run.RunPieces;
import cutline.run.RunReader;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Some collections' documents on one shard, handed out in pieces to any number of threads. Pieces come in key order, which
 * is by collection UUID first, and each collection has at least one. The same stored runs give the same pieces, also to a
 * reader that starts where one of them ends.
 */
public final class DocumentPieces implements AutoCloseable {
    public static final long PIECE_BYTES = RunReader.PIECE_BYTES;

    private final ClusterAt cluster;
    private final String shard;
    private final Map<UUID, CollectionAt> collections = new HashMap<>();
    /** One range for each collection that is still to be finished. */
    private final Deque<KeyRange> unfinished;
    /** What {@link #front} reads. */
    private final @Nullable GroupAt main;
    /** Of the collections that {@link #main} has, which is nearly always all of them. */
    private final @Nullable RunPieces front;
    /** What is left of any other collection, such as one that was being dropped. Each such piece reads its runs for itself. */
    private final Deque<KeyRange> separatePieces = new ArrayDeque<>();

    private final Cutting cutting;
    private int taken;

    /**
     * @param keys those to read, in any of the collections
     * @param budget for the requests that are held and read ahead, and for the buffers of that many threads
     */
    public record Options(KeyRange keys, Cutting cutting, Budget budget) {
        public Options(Key from, long pieceBytes, Budget budget) {
            this(new KeyRange(from, null), Cutting.every(pieceBytes), budget);
        }

        public static Options of(Budget budget) {
            return new Options(KeyRange.ALL.from(), PIECE_BYTES, budget);
        }

        public Options startingAt(Key key) {
            return new Options(new KeyRange(key, keys.to()), cutting, budget);
        }
    }

    /** Those of {@code wanted} that have no part on {@code shard} are left out. */
    public DocumentPieces(ClusterAt cluster, String shard, List<CollectionAt> wanted, Options options) {
        this.cluster = cluster;
        this.shard = shard;
        wanted.stream()
                .filter(collection -> collection.partOn(shard).isPresent())
                .forEach(collection -> collections.put(collection.uuid(), collection));
        List<KeyRange> ranges = collections.keySet().stream()
                .map(KeyRange::of)
                .flatMap(range -> range.within(options.keys()).stream())
                .sorted(Comparator.comparing(KeyRange::from))
                .toList();
        this.unfinished = new ArrayDeque<>(ranges);
        this.cutting = options.cutting();
        this.main = ranges.isEmpty() ? null : stateWithMost();
        List<KeyRange> own = ranges.stream().filter(this::isInFront).toList();
        this.front = own.isEmpty() ? null : requireNonNull(main).pieces(own, cutting, options.budget());
    }

    /** A state that holds dropped collections has all the others too, and the same documents if it has the same base. */
    private GroupAt stateWithMost() {
        GroupAt own = cluster.group(shard);
        return collections.keySet().stream()
                .map(this::partOf)
                .filter(part -> part.heldSince() != null)
                .map(cluster::group)
                .filter(holding -> holding.loggedAfter().equals(own.loggedAfter())
                        && holding.fills().equals(own.fills()))
                .findFirst()
                .orElse(own);
    }

    private boolean isInFront(KeyRange range) {
        Part part = partOf(range.from().collection());
        return part.heldSince() == null || cluster.group(part).equals(main);
    }

    private Part partOf(UUID collection) {
        return requireNonNull(collections.get(collection)).partOn(shard).orElseThrow();
    }

    /** Null when there are no more. */
    public synchronized @Nullable DocumentPiece take() {
        if (unfinished.isEmpty()) {
            return null;
        }
        KeyRange next = unfinished.element();
        DocumentPiece piece = isInFront(next)
                ? takeOwn(requireNonNull(main))
                : takeSeparate(cluster.group(partOf(next.from().collection())));
        if (Objects.equals(piece.range().to(), next.to())) {
            unfinished.remove();
        }
        return piece;
    }

    @Override
    public void close() {
        if (front != null) {
            front.close();
        }
    }

    private DocumentPiece takeOwn(GroupAt group) {
        RunPiece piece = requireNonNull(requireNonNull(front).take());
        return new Taken(piece.range(), piece.rawBytes(), () -> group.read(piece));
    }

    private DocumentPiece takeSeparate(GroupAt group) {
        if (separatePieces.isEmpty()) {
            cutting.atPoints(unfinished.element())
                    .forEach(part -> separatePieces.addAll(part.cutAt(group.splitPoints(part, cutting.bytesEach()))));
        }
        KeyRange range = separatePieces.remove();
        return new Taken(range, group.estimateBytes(range), () -> group.read(range));
    }

    private final class Taken implements DocumentPiece {
        private final int number = taken++;
        private final KeyRange range;
        private final long bytes;
        private final Supplier<FoldedDocuments> reading;

        Taken(KeyRange range, long bytes, Supplier<FoldedDocuments> reading) {
            this.range = range;
            this.bytes = bytes;
            this.reading = reading;
        }

        @Override
        public int number() {
            return number;
        }

        @Override
        public UUID collection() {
            return range().from().collection();
        }

        @Override
        public KeyRange range() {
            return range;
        }

        @Override
        public boolean isLast() {
            Key end = range().to();
            return end == null || !end.sameCollection(range().from());
        }

        @Override
        public long estimatedBytes() {
            return bytes;
        }

        @Override
        public void fold(DocumentSink sink) {
            forEachOwned(owned -> sink.accept(owned.bytes(), owned.offset(), owned.length()));
        }

        @Override
        public void foldCopies(Consumer<Folded> sink) {
            forEachOwned(owned -> sink.accept(owned.copy()));
        }

        private void forEachOwned(Consumer<FoldedDocuments> sink) {
            Predicate<RawDocument> isOwned =
                    cluster.isOwnedBy(requireNonNull(collections.get(collection())), partOf(collection()));
            try (FoldedDocuments documents = reading.get()) {
                while (documents.nextChecked()) {
                    if (isOwned.test(new RawDocument(documents.bytes(), documents.offset()))) {
                        sink.accept(documents);
                    }
                }
            }
        }
    }
}
