package cutline.run;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import cutline.base.Budget;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads sets of stored runs as one sorted stream, without exact duplicates. Any number of threads may share a reader, and
 * should, as it caches indexes. A stream keeps to a small share of the process's {@link Budget}, however many runs it
 * covers, unless documents are larger than that allows. All streams share one {@link StreamMemory}. Reading throws {@link cutline.base.Damaged} or
 * {@link cutline.store.MissingObject} rather than skip.
 */
public final class RunReader {
    /** A piece decodes one block of each lane that its neighbour does too, which at this size is a few percent. */
    public static final long PIECE_BYTES = 32 << 20;
    /** The mean for the {@link #pieces} of a base and its layers, with the memory of a large build. */
    public static final long USUAL_REQUEST_BYTES = 7_300_000;

    /** One thread cannot use more read-ahead than the most here. */
    private static final long STREAM_BYTES = Math.clamp(Budget.shareOfProcess(32), Spills.MERGE_BYTES, 128 << 20);
    /** A load has three long streams at most, and the more memory each has, the fewer requests it makes. */
    private static final long LOAD_STREAM_BYTES = Math.clamp(Budget.shareOfProcess(9), STREAM_BYTES, 256 << 20);
    /** Room for ten streams at their fastest, or for a load's three. */
    private static final StreamMemory OF_PROCESS = new StreamMemory(Budget.shareOfProcess(3));

    /** A scan that needs local files is made in pieces of about this size, so that the files stay small. */
    private static final long SPILLED_PIECE_BYTES = 1L << 30;
    /** Each such piece opens every run that overlaps it, so it has to take a fair amount from each. */
    private static final int PIECE_SHARES = 512;

    private final ObjectStore store;
    private final RunFetcher fetcher;
    private final long pieceBytes;
    private final long spilledPieceBytes;
    private final Budget streamBudget;
    private final StreamMemory shared;

    public RunReader(ObjectStore store) {
        this(store, PIECE_BYTES, SPILLED_PIECE_BYTES, STREAM_BYTES);
    }

    RunReader(ObjectStore store, long pieceBytes, long spilledPieceBytes, long streamBytes) {
        this(store, pieceBytes, spilledPieceBytes, streamBytes, OF_PROCESS);
    }

    RunReader(ObjectStore store, long pieceBytes, long spilledPieceBytes, long streamBytes, StreamMemory shared) {
        this.store = store;
        this.shared = shared;
        this.fetcher = new RunFetcher(store);
        this.pieceBytes = pieceBytes;
        this.spilledPieceBytes = spilledPieceBytes;
        this.streamBudget = new Budget(streamBytes, 1);
    }

    public static RunReader forLoad(ObjectStore store) {
        return new RunReader(store, PIECE_BYTES, SPILLED_PIECE_BYTES, LOAD_STREAM_BYTES);
    }

    /** Every version in {@code range}. */
    public MergedVersions read(List<RunRef> runs, KeyRange range) {
        Selection selection = Selection.ofRanges(List.of(range));
        List<Lane> lanes = lanes(runs, selection);
        if (fit(lanes, streamBudget)) {
            return stream(lanes, selection);
        }
        Iterator<KeyRange> pieces = range.cutAt(spillPoints(runs, range)).iterator();
        return new MergedVersions(() -> pieces.hasNext() ? inputs(runs, pieces.next()) : null, () -> {});
    }

    /** Every version of the given keys. */
    public MergedVersions read(List<RunRef> runs, List<Key> sortedKeys) {
        checkArgument(Comparators.isInOrder(sortedKeys, Comparator.naturalOrder()), "keys are out of order");
        Selection selection = Selection.ofKeys(sortedKeys);
        List<Lane> all = lanes(runs, selection);
        List<Lane> lanes = fit(all, streamBudget) ? all : lanes(passingFilters(runs, selection), selection);
        return fit(lanes, streamBudget) ? stream(lanes, selection) : new MergedVersions(inputs(lanes, selection));
    }

    /** As {@link #read(List, KeyRange)}, with a copy of each version. */
    public Cursor<Version> scan(List<RunRef> runs, KeyRange range) {
        return read(runs, range).toCursor();
    }

    /** As {@link #read(List, List)}, with a copy of each version. */
    public Cursor<Version> lookup(List<RunRef> runs, List<Key> sortedKeys) {
        return read(runs, sortedKeys).toCursor();
    }

    /**
     * Cuts each of {@code sortedRanges} into at least one piece, for the budget's threads. Runs that overlap too much for
     * its memory give far larger pieces, which each go through local files.
     */
    public RunPieces pieces(List<RunRef> runs, List<KeyRange> sortedRanges, long bytesEach, Budget budget) {
        return pieces(runs, sortedRanges, Map.of(), Cutting.every(bytesEach), budget);
    }

    /** The same, where those of the ranges that have {@code sources} each lie in one collection. */
    public RunPieces pieces(
            List<RunRef> runs,
            List<KeyRange> sortedRanges,
            Map<KeyRange, List<SourceRuns>> sources,
            Cutting cutting,
            Budget budget) {
        Selection selection = Selection.ofRanges(sortedRanges);
        Track.Plan own = new Track.Plan(fetcher, lanes(runs, selection), selection, null);
        Map<KeyRange, List<Track.Plan>> others = Map.copyOf(Maps.transformEntries(sources, RunReader::tracks));
        List<List<Lane>> readTogether = Stream.concat(Stream.of(List.<Track.Plan>of()), others.values().stream())
                .map(plans -> Stream.concat(Stream.of(own), plans.stream())
                        .flatMap(plan -> plan.lanes().stream())
                        .toList())
                .toList();
        if (!readTogether.stream().allMatch(lanes -> fit(lanes, budget))) {
            return spilledPieces(runs, sortedRanges, sources, cutting);
        }
        List<Lane> most = Collections.max(readTogether, Comparator.comparingLong(lanes -> blockBytes(lanes, budget)));
        long requestBytes = Math.max(budget.memoryBytes() / 2, budget.memoryBytes() - blockBytes(most, budget));
        return new Front(
                own,
                others,
                cutting,
                requestBytes,
                storedBytesAtWork(most, cutting.bytesEach(), budget) <= requestBytes / 2.0);
    }

    /** About how many requests the {@link #pieces} of all these take. Runs that overlap share the memory, and so take more. */
    public static long requestsFor(List<RunRef> runs, long memoryBytes) {
        return RunOpener.requestsFor(Lane.arrange(runs), memoryBytes);
    }

    private static List<Track.Plan> tracks(KeyRange range, List<SourceRuns> sources) {
        return sources.stream()
                .map(source -> {
                    Selection selection = Selection.ofRanges(List.of(range.in(source.collection())));
                    return new Track.Plan(
                            source.reader().fetcher,
                            lanes(source.runs(), selection),
                            selection,
                            range.from().collection());
                })
                .toList();
    }

    private RunPieces spilledPieces(
            List<RunRef> runs, List<KeyRange> sortedRanges, Map<KeyRange, List<SourceRuns>> sources, Cutting cutting) {
        Iterator<RunPiece> pieces = Iterators.concat(Iterators.transform(
                sortedRanges.iterator(),
                range -> Iterators.concat(Iterators.transform(
                        cutting.atPoints(range).iterator(),
                        part -> piecesOfOne(runs, part, sources.getOrDefault(range, List.of()))))));
        return new RunPieces() {
            @Override
            public synchronized @Nullable RunPiece take() {
                return pieces.hasNext() ? pieces.next() : null;
            }

            @Override
            public void close() {}
        };
    }

    private Iterator<RunPiece> piecesOfOne(List<RunRef> runs, KeyRange range, List<SourceRuns> sources) {
        SortedSet<Key> points = new TreeSet<>(spillPoints(runs, range));
        sources.forEach(source -> source.reader()
                .spillPoints(source.runs(), range.in(source.collection()))
                .forEach(point -> points.add(point.in(range.from().collection()))));
        return Iterators.transform(range.cutAt(List.copyOf(points)).iterator(), piece -> {
            long bytes = estimateBytes(runs, piece);
            List<Supplier<MergedVersions>> ofSources = new ArrayList<>();
            for (SourceRuns source : sources) {
                KeyRange inSource = piece.in(source.collection());
                bytes += source.reader().estimateBytes(source.runs(), inSource);
                ofSources.add(() -> new MergedVersions(source.reader().inputs(source.runs(), inSource)));
            }
            return new RunPiece(piece, bytes, () -> new MergedVersions(inputs(runs, piece)), ofSources);
        });
    }

    /** About how many uncompressed bytes a scan of {@code range} would decode. It errs by up to two blocks a run. */
    public long estimateBytes(List<RunRef> runs, KeyRange range) {
        return new Sizing(fetcher, runs, range).bytes();
    }

    /** Ascending keys that cut {@code range} into pieces of about {@code bytesEach}; see {@link KeyRange#cutAt}. */
    public List<Key> splitPoints(List<RunRef> runs, KeyRange range, long bytesEach) {
        return new Sizing(fetcher, runs, range).splitPoints(bytesEach);
    }

    /**
     * A range from {@code start} that holds about {@code bytes} of {@code runs}, beside one block of each that it cuts
     * through. It has at least that key, however much that holds. It opens only the runs that lie there.
     */
    public KeyRange narrowRange(List<RunRef> runs, Key start, long bytes) {
        KeyRange rest = new KeyRange(start, KeyRange.of(start.collection()).to());
        KeyRange rough = new Sizing(fetcher, runs, rest)
                .head(bytes, run -> run.firstKey().compareTo(start) <= 0);
        return new Sizing(fetcher, runs, rough).head(bytes, _ -> true);
    }

    RunFetcher fetcher() {
        return fetcher;
    }

    List<Key> lastKeysOfBlocks(RunRef run) {
        return fetcher.index(run).lastKeys();
    }

    /** Reads the whole run afresh, and throws unless every byte of it is sound and it is what {@code run} describes. */
    public void check(RunRef run) {
        store.reread(() -> {
            StoredRun.of(run, store.require(run.object())).check();
            return run;
        });
    }

    private static List<Lane> lanes(List<RunRef> runs, Selection selection) {
        return Lane.arrange(runs.stream().filter(selection::overlaps).toList());
    }

    private MergedVersions stream(List<Lane> lanes, Selection selection) {
        StreamMemory.Claim claim = shared.claim(Math.min(streamBudget.memoryBytes(), selection.likelyBytesIn(lanes)));
        return new Front(fetcher, lanes, selection, pieceBytes, streamBudget.memoryBytes()).versions(claim);
    }

    private List<Key> spillPoints(List<RunRef> runs, KeyRange range) {
        int lanes = lanes(runs, Selection.ofRanges(List.of(range))).size();
        long bytes = Math.max(spilledPieceBytes, spilledPieceBytes / PIECE_SHARES * lanes);
        return splitPoints(runs, range, bytes);
    }

    /** Of hundreds of layers, a few keys are in few, and those can then be merged in one pass. */
    private List<RunRef> passingFilters(List<RunRef> runs, Selection selection) {
        return store
                .each(
                        runs,
                        run -> selection.overlaps(run)
                                        && !selection.blocks(fetcher.index(run)).isEmpty()
                                ? List.of(run)
                                : List.<RunRef>of())
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<MergeInput> inputs(List<RunRef> runs, KeyRange range) {
        Selection selection = Selection.ofRanges(List.of(range));
        return inputs(lanes(runs, selection), selection);
    }

    private List<MergeInput> inputs(List<Lane> lanes, Selection selection) {
        int direct = fit(lanes, streamBudget) ? lanes.size() : LocalMerge.directLanes(lanes);
        MergeInput fromStore = new MergeInput.OfCursor(
                stream(lanes.subList(0, direct), selection).toCursor());
        return direct == lanes.size()
                ? List.of(fromStore)
                : Stream.concat(
                                LocalMerge.of(fetcher, lanes.subList(direct, lanes.size()), selection).stream()
                                        .map(MergeInput.OfCursor::new),
                                Stream.of(fromStore))
                        .toList();
    }

    /**
     * Whether these can all be read straight from the store. Past a hundred or so lanes that is worth it only with
     * requests of several blocks.
     */
    private static boolean fit(List<Lane> lanes, Budget budget) {
        long least = lanes.stream().mapToLong(Lane::memory).sum();
        return lanes.size() <= 2
                || least <= Spills.MERGE_BYTES
                || 4 * least + blockBytes(lanes, budget) <= budget.memoryBytes();
    }

    /** Of each thread's piece, and of the one that is being cut. */
    private static double storedBytesAtWork(List<Lane> lanes, long pieceBytes, Budget budget) {
        List<RunRef> runs = lanes.stream().flatMap(lane -> lane.runs().stream()).toList();
        double stored = (double) RunRef.storedBytes(runs);
        double raw = (double) runs.stream().mapToLong(RunRef::rawBytes).sum();
        return (budget.processors() + 1.0) * pieceBytes * stored / Math.max(raw, stored + 1);
    }

    /** Each thread has a block of each lane. */
    private static long blockBytes(List<Lane> lanes, Budget budget) {
        return budget.processors()
                * lanes.stream().mapToLong(Lane::largestBlock).sum();
    }
}
