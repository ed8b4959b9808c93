package cutline.search;

import static java.util.Objects.requireNonNull;

import cutline.base.Budget;
import cutline.base.Parallel;
import cutline.diff.DocumentWrites;
import cutline.diff.Write;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Version;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Reads a collection's documents or writes in pieces, side by side, and says how far it has got. */
public final class Scans {
    /** A piece can hold a few sixteenths of the memory. */
    private static final int PIECES_AT_ONCE = Math.clamp(Budget.ofProcess().processors(), 2, 8);

    private static final long LEAST_PIECE_BYTES = 32 << 20;
    private static final int PIECES_IN_A_PART = 64;

    private final Progress progress;

    /** Any thread may call it. */
    public interface Progress {
        void update(String doing, long bytesDone, long bytesTotal);
    }

    /** A share of one shard's documents. */
    private record Piece(Part part, KeyRange range, long bytes) {}

    public Scans(Progress progress) {
        this.progress = progress;
    }

    /**
     * Gives {@code visitor} cursors that together have every write to a document that {@code where} can match. They may lack
     * the documents with none of the {@link cutline.diff.Candidates}.
     */
    void writes(DocumentWrites writes, Where where, Predicate<Version> candidates, Consumer<Cursor<Write>> visitor) {
        CollectionAt collection = writes.collection();
        Optional<List<Key>> keys = where.keys(collection);
        if (keys.isPresent()) {
            visit(writes.withReturnedShardKeys(writes.read(keys.get())), visitor);
            return;
        }
        KeyRange range = where.range(collection);
        long total = Parallel.map(PIECES_AT_ONCE, writes.shards(), shard -> writes.loggedBytes(shard, range)).stream()
                .mapToLong(Long::longValue)
                .sum();
        List<KeyRange> pieces = writes.pieces(range);
        inPieces(
                "reading the log of " + collection.namespace(),
                pieces,
                _ -> total / pieces.size(),
                writes.hasLargeDocuments(range),
                piece -> visit(writes.withReturnedShardKeys(writes.read(piece, candidates)), visitor));
    }

    /**
     * The same for the documents of {@code parts} at one time. A scan pins nothing and can take hours, so it goes on from
     * {@code afresh}, a new view of that time, when compaction has replaced what it was reading.
     */
    void documents(
            ClusterAt cluster,
            Supplier<ClusterAt> afresh,
            CollectionAt collection,
            List<Part> parts,
            Where where,
            BiConsumer<Part, Cursor<Folded>> visitor) {
        Optional<List<Key>> keys = where.keys(collection);
        if (keys.isPresent()) {
            Parallel.forEach(
                    PIECES_AT_ONCE,
                    parts,
                    part -> visit(cluster.lookup(collection, part, keys.get()), found -> visitor.accept(part, found)));
            return;
        }
        KeyRange range = where.range(collection);
        AtomicReference<ClusterAt> newest = new AtomicReference<>(cluster);
        inPieces(
                "reading " + collection.namespace(),
                Parallel.flatMap(PIECES_AT_ONCE, parts, part -> cut(cluster.group(part), part, range))
                        .toList(),
                Piece::bytes,
                cluster.hasLargeDocuments(parts),
                piece -> visit(
                        new ResumingDocuments(
                                piece.range(),
                                rest -> requireNonNull(newest.get()).documents(collection, piece.part(), rest),
                                () -> newest.set(afresh.get())),
                        documents -> visitor.accept(piece.part(), documents)));
    }

    /** {@link #documents} of the shards that {@code where} does not rule out. The visitor must still judge them. */
    public void candidates(
            ClusterAt cluster,
            Supplier<ClusterAt> afresh,
            CollectionAt collection,
            Where where,
            BiConsumer<Part, Cursor<Folded>> visitor) {
        documents(cluster, afresh, collection, where.parts(collection), where, visitor);
    }

    <P> void inPieces(String doing, List<P> pieces, ToLongFunction<P> bytes, boolean large, Consumer<P> work) {
        long total = pieces.stream().mapToLong(bytes).sum();
        AtomicLong done = new AtomicLong();
        progress.update(doing, 0, total);
        Parallel.forEach(large ? 1 : PIECES_AT_ONCE, pieces, piece -> {
            work.accept(piece);
            progress.update(doing, done.addAndGet(bytes.applyAsLong(piece)), total);
        });
    }

    private static List<Piece> cut(GroupAt group, Part part, KeyRange range) {
        long bytes = group.estimateBytes(range);
        List<KeyRange> ranges =
                range.cutAt(group.splitPoints(range, Math.max(LEAST_PIECE_BYTES, bytes / PIECES_IN_A_PART)));
        return ranges.stream()
                .map(each -> new Piece(part, each, bytes / ranges.size()))
                .toList();
    }

    private static <T> void visit(Cursor<T> cursor, Consumer<Cursor<T>> visitor) {
        try (cursor) {
            visitor.accept(cursor);
        }
    }
}
