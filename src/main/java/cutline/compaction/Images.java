package cutline.compaction;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import cutline.archive.GroupView;
import cutline.archive.KeptBackup;
import cutline.archive.Sources;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.fold.Unfoldable;
import cutline.past.FillSums;
import cutline.past.GroupAt;
import cutline.past.PendingEvictions;
import cutline.run.Cursor;
import cutline.run.Cutting;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.RunPiece;
import cutline.run.RunPieces;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A group's state at one time, as the versions of a base. */
final class Images implements Rewrite.Source {
    private static final int SAMPLED_PIECES = 64;
    private static final int MAX_PIECES = 8192;
    private static final long MIN_PIECE_BYTES = 512 << 10;
    private static final long SAMPLE_RUN_BYTES = 4 << 20;

    private final Sources sources;
    private final GroupAt state;
    private final boolean allowsBlanks;
    private final Supplier<Set<Key>> evicted;

    Images(RunReader reader, Sources sources) {
        this(reader, sources, null);
    }

    Images(RunReader reader, Sources sources, @Nullable FillSums fillSums) {
        this(reader, sources, false, Optional.empty(), fillSums);
    }

    private Images(
            RunReader reader,
            Sources sources,
            boolean allowsBlanks,
            Optional<Sources> momentLater,
            @Nullable FillSums fillSums) {
        this.sources = sources;
        this.state = new GroupAt(reader, sources, fillSums);
        this.allowsBlanks = allowsBlanks;
        this.evicted = Suppliers.memoize(() -> momentLater
                .map(later -> pendingEvictions(new GroupAt(reader, later)))
                .orElse(Set.of()));
    }

    /** No other can stand in for a held backup, so one document that is in doubt must not cost the rest. */
    static Images of(KeptBackup backup, RunReader reader, GroupView view) {
        ClusterTime time = backup.time();
        return new Images(
                reader,
                view.sourcesAt(time),
                backup.outcome().heldUntil().isPresent(),
                view.sourcesJustAfter(time),
                null);
    }

    static Images withBlanks(RunReader reader, Sources sources) {
        return new Images(reader, sources, true, Optional.empty(), null);
    }

    /** A reader finds them in the log that follows, which a kept backup will lack. */
    private Set<Key> pendingEvictions(GroupAt momentLater) {
        return state.catalog().stream()
                .filter(CatalogEntry::isCapped)
                .flatMap(capped -> {
                    try {
                        return PendingEvictions.of(state, capped, momentLater).stream();
                    } catch (Unfoldable inDoubt) {
                        return Stream.empty(); // Writing the base meets that document too, and decides.
                    }
                })
                .collect(Collectors.toSet());
    }

    GroupAt state() {
        return state;
    }

    boolean hasFills() {
        return !state.fills().isEmpty();
    }

    @Override
    public List<RunRef> runsFor(KeyRange range) {
        return state.runsFor(range);
    }

    @Override
    public List<Key> splitPoints(KeyRange range, long pieceBytes) {
        return state.splitPoints(range, pieceBytes);
    }

    @Override
    public Cursor<Version> versions(KeyRange range) {
        // After a restore, half of what is stored is of collections that have been dropped.
        if (!range.from().collection().equals(Key.CATALOG)
                && state.collection(range.from().collection()).isEmpty()
                && state.catalog().stream().noneMatch(entry -> range.contains(Key.first(entry.uuid())))) {
            return Cursor.of(List.of());
        }
        return versionsOf(allowsBlanks ? state.documentsOrBlanks(range) : state.documents(range));
    }

    /** The same for many threads, which share their requests. */
    RunPieces pieces(KeyRange range, long pieceBytes, Budget budget) {
        List<KeyRange> collections = Stream.concat(
                        Stream.of(Key.CATALOG), state.catalog().stream().map(CatalogEntry::uuid))
                .map(KeyRange::of)
                .flatMap(whole -> whole.within(range).stream())
                .toList();
        return state.pieces(collections, Cutting.every(pieceBytes), budget);
    }

    Cursor<Version> versions(RunPiece piece) {
        return versionsOf(state.documents(piece));
    }

    private Cursor<Version> versionsOf(Cursor<Folded> folded) {
        // Consumed, so that a large document is not held while the next is folded.
        Cursor<Iterator<Version>> documents = folded.filter(
                        document -> evicted.get().isEmpty() || !evicted.get().contains(document.key()))
                .map(document -> Iterators.consumingIterator(new ArrayList<>(versionsOf(document)).iterator()));
        return Cursor.of(Iterators.concat(documents), documents::close);
    }

    private List<Version> versionsOf(Folded document) {
        return document.asImage(
                document.key(), sources.time(), document.position().isLogged() && state.isCapped(document.key()));
    }

    /** What a base of them would take in the store, from evenly spread pieces. A small group is measured whole. */
    long estimateStoredBytes() {
        long pieceBytes = Math.max(MIN_PIECE_BYTES, RunRef.rawBytes(runsFor(KeyRange.ALL)) / MAX_PIECES);
        List<KeyRange> pieces = KeyRange.ALL.cutAt(state.splitPoints(KeyRange.ALL, pieceBytes));
        int samples = Math.min(SAMPLED_PIECES, pieces.size());
        long sampled = IntStream.range(0, samples)
                .mapToObj(sample -> pieces.get((2 * sample + 1) * pieces.size() / (2 * samples)))
                .mapToLong(piece -> LargeDocuments.inTurnFor(runsFor(piece), () -> storedBytes(piece)))
                .sum();
        return sampled * pieces.size() / samples;
    }

    private long storedBytes(KeyRange piece) {
        try (Cursor<Version> images = versions(piece)) {
            return Streams.stream(RunWriter.cut(images, SAMPLE_RUN_BYTES, packing()))
                    .mapToLong(run -> run.bytes().length)
                    .sum();
        }
    }
}
