package cutline.run;

import cutline.base.Budget;
import cutline.base.Parallel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Merges lanes that are too many for memory, in passes through local files. */
final class LocalMerge {
    /** Of such lanes, the largest are still read straight from the store, within this much memory. */
    private static final long DIRECT_BYTES = 512 << 10;
    /** Beside the files of earlier passes, the last may take this much. */
    private static final long LAST_PASS_BYTES = Spills.MERGE_BYTES + Spills.MERGE_BYTES / 8;

    /** A pass's blocks and requests take a quarter of this. The least heap has room for no helper. */
    private static final long HEAP_FOR_A_HELPER = 80 << 20;

    private static final long LEAST_HEAP = 288 << 20;

    /** Threads that take passes beside their callers, for the whole process. See journal/unmerged-slices.md. */
    private static final Semaphore HELPERS = new Semaphore(Math.clamp(
            (Budget.ofProcess().memoryBytes() - LEAST_HEAP) / HEAP_FOR_A_HELPER,
            0,
            Budget.ofProcess().processors() - 1));

    private LocalMerge() {}

    /** How many of {@code lanes}, which are largest first, are better not copied. */
    static int directLanes(List<Lane> lanes) {
        return passes(lanes, Lane::memory, DIRECT_BYTES).getFirst().size();
    }

    /** Sorted streams for the caller to merge and close. Each merge in between would copy every version. */
    static List<Cursor<Version>> of(RunFetcher fetcher, List<Lane> lanes, Selection selection) {
        List<List<Lane>> passes = passes(lanes, Lane::memoryWhenLocal, Spills.MERGE_BYTES);
        int helpers = takeHelpers(passes);
        try (Spills spills = new Spills()) {
            Consumer<List<Lane>> spill = pass -> spills.add(LocalLanes.merge(fetcher, pass, selection));
            if (helpers > 0) {
                // The caller's merge has only one processor, so it is left no pass.
                Parallel.forEach(1 + helpers, passes, spill);
                return spills.takeFiles();
            }
            passes.subList(1, passes.size()).forEach(spill);
            List<Lane> last = passes.getFirst();
            if (spills.memory() + last.stream().mapToLong(Lane::memoryWhenLocal).sum() > LAST_PASS_BYTES) {
                spill.accept(last);
                return spills.takeFiles();
            }
            Cursor<Version> merged = LocalLanes.merge(fetcher, last, selection);
            return Stream.concat(spills.takeFiles().stream(), Stream.of(merged)).toList();
        } finally {
            HELPERS.release(helpers);
        }
    }

    /** A small group is one piece, so its other processors would be idle. A lane of large documents gets no company. */
    private static int takeHelpers(List<List<Lane>> passes) {
        boolean areSmall = passes.stream().flatMap(List::stream).noneMatch(lane -> LargeDocuments.areIn(lane.runs()));
        int helpers = 0;
        while (areSmall && helpers < passes.size() - 1 && HELPERS.tryAcquire()) {
            helpers++;
        }
        return helpers;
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
}
