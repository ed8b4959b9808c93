package cutline.run;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import cutline.run.RunCursor.ReadAhead;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Reads sets of stored runs as one sorted stream. Any number of threads may share a reader, and should, as it caches
 * indexes. An open cursor holds at most about 20 MB, however many runs it covers, unless documents are larger than
 * that allows. Reading throws {@link cutline.base.Damaged} or {@link cutline.store.MissingObject} rather than skip.
 */
public final class RunReader {
    private static final int MIN_REQUEST_BYTES = Block.TARGET_BYTES;
    static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final int REQUESTS_AHEAD = 3;
    /** Shared between the lanes of a merge by their size. */
    private static final int REQUEST_BYTES_OF_ALL_LANES = 2 << 20;

    /** Of lanes that are too many to read from the store, the largest still are, within this much memory. */
    private static final long DIRECT_BYTES = 512 << 10;
    /** Beside the files of earlier passes, the last may take this much. */
    private static final long LAST_PASS_BYTES = Spills.MERGE_BYTES + Spills.MERGE_BYTES / 8;
    /** A scan that needs local files is made in pieces of about this size, so that the files stay small. */
    private static final long SPILLED_PIECE_BYTES = 1L << 30;
    /** Each piece opens every run that overlaps it, so it has to take a fair amount from each. */
    private static final int PIECE_SHARES = 512;

    private final long pieceBytes;
    private final ObjectStore store;
    private final RunFetcher fetcher;

    public RunReader(ObjectStore store) {
        this(store, SPILLED_PIECE_BYTES);
    }

    RunReader(ObjectStore store, long pieceBytes) {
        this.pieceBytes = pieceBytes;
        this.store = store;
        fetcher = new RunFetcher(store);
    }

    /** Every version in {@code range}, in order and without exact duplicates. */
    public Cursor<Version> scan(List<RunRef> runs, KeyRange range) {
        Selection selection = new Selection.Range(range);
        List<Lane> lanes = lanes(runs, selection);
        long bytes = Math.max(pieceBytes, pieceBytes / PIECE_SHARES * lanes.size());
        List<Key> points = fit(lanes) ? List.of() : splitPoints(runs, range, bytes);
        return points.isEmpty()
                ? mergeInPasses(lanes, selection)
                : Cursor.concat(range.cutAt(points), piece -> read(runs, new Selection.Range(piece)));
    }

    /** Every version of the given keys, in order and without exact duplicates. */
    public Cursor<Version> lookup(List<RunRef> runs, List<Key> sortedKeys) {
        checkArgument(Comparators.isInOrder(sortedKeys, Comparator.naturalOrder()), "keys are out of order");
        Selection selection = new Selection.Keys(List.copyOf(sortedKeys));
        List<Lane> lanes = lanes(runs, selection);
        return mergeInPasses(fit(lanes) ? lanes : lanes(passingFilters(runs, selection), selection), selection);
    }

    /** About how many uncompressed bytes a scan of {@code range} would decode. It errs by up to two blocks a run. */
    public long estimateBytes(List<RunRef> runs, KeyRange range) {
        return new Sizing(fetcher, runs, range).bytes();
    }

    /** Ascending keys that cut {@code range} into pieces of about {@code pieceBytes}; see {@link KeyRange#cutAt}. */
    public List<Key> splitPoints(List<RunRef> runs, KeyRange range, long pieceBytes) {
        return new Sizing(fetcher, runs, range).splitPoints(pieceBytes);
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

    private Cursor<Version> read(List<RunRef> runs, Selection selection) {
        return mergeInPasses(lanes(runs, selection), selection);
    }

    private Cursor<Version> mergeInPasses(List<Lane> lanes, Selection selection) {
        if (fit(lanes)) {
            return merge(lanes, selection);
        }
        List<Lane> largest = passes(lanes, Lane::memory, DIRECT_BYTES).getFirst();
        Cursor<Version> others = mergeLocally(lanes.subList(largest.size(), lanes.size()), selection);
        return new Merge(List.of(others, merge(largest, selection)));
    }

    private Cursor<Version> mergeLocally(List<Lane> lanes, Selection selection) {
        List<List<Lane>> passes = passes(lanes, Lane::memoryWhenLocal, Spills.MERGE_BYTES);
        try (Spills spills = new Spills()) {
            for (List<Lane> pass : passes.subList(1, passes.size())) {
                spills.add(LocalLanes.merge(fetcher, pass, selection));
            }
            List<Lane> last = passes.getFirst();
            Cursor<Version> merged = LocalLanes.merge(fetcher, last, selection);
            if (spills.memory() + last.stream().mapToLong(Lane::memoryWhenLocal).sum() <= LAST_PASS_BYTES) {
                return new Merge(List.of(spills.merged(), merged));
            }
            spills.add(merged);
            return spills.merged();
        }
    }

    /** Whether these can all be read straight from the store. */
    private static boolean fit(List<Lane> lanes) {
        return lanes.size() <= 2 || lanes.stream().mapToLong(Lane::memory).sum() <= Spills.MERGE_BYTES;
    }

    /** Groups lanes so that each group is within the budget, or is one lane. */
    private static List<List<Lane>> passes(List<Lane> lanes, ToLongFunction<Lane> memory, long budget) {
        List<List<Lane>> passes = new ArrayList<>();
        long room = -1;
        for (Lane lane : lanes) {
            long needed = memory.applyAsLong(lane);
            if (needed > room) {
                passes.add(new ArrayList<>());
                room = budget;
            }
            passes.getLast().add(lane);
            room -= needed;
        }
        return passes;
    }

    private Cursor<Version> merge(List<Lane> lanes, Selection selection) {
        double storedBytes =
                (double) lanes.stream().mapToLong(Lane::storedBytes).sum();
        List<LaneCursor> cursors = new ArrayList<>();
        for (Lane lane : lanes) {
            long share = (long) (REQUEST_BYTES_OF_ALL_LANES * (lane.storedBytes() / storedBytes));
            int request = Math.clamp(share, MIN_REQUEST_BYTES, MAX_REQUEST_BYTES);
            int ahead = Math.clamp(REQUESTS_AHEAD * share, request, REQUESTS_AHEAD * request);
            cursors.add(new LaneCursor(fetcher, lane, selection, new ReadAhead(request, ahead)));
        }
        return new Merge(cursors);
    }
}
