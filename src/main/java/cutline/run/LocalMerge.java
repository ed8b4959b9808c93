package cutline.run;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Merges lanes that are too many for memory, in passes through local files. */
final class LocalMerge {
    /** Of such lanes, the largest are still read straight from the store, within this much memory. */
    private static final long DIRECT_BYTES = 512 << 10;
    /** Beside the files of earlier passes, the last may take this much. */
    private static final long LAST_PASS_BYTES = Spills.MERGE_BYTES + Spills.MERGE_BYTES / 8;

    private LocalMerge() {}

    /** How many of {@code lanes}, which are largest first, are better not copied. */
    static int directLanes(List<Lane> lanes) {
        return passes(lanes, Lane::memory, DIRECT_BYTES).getFirst().size();
    }

    static Cursor<Version> of(RunFetcher fetcher, List<Lane> lanes, Selection selection) {
        List<List<Lane>> passes = passes(lanes, Lane::memoryWhenLocal, Spills.MERGE_BYTES);
        try (Spills spills = new Spills()) {
            for (List<Lane> pass : passes.subList(1, passes.size())) {
                spills.add(LocalLanes.merge(fetcher, pass, selection));
            }
            List<Lane> last = passes.getFirst();
            Cursor<Version> merged = LocalLanes.merge(fetcher, last, selection);
            if (spills.memory() + last.stream().mapToLong(Lane::memoryWhenLocal).sum() <= LAST_PASS_BYTES) {
                return Cursor.merge(List.of(spills.merged(), merged));
            }
            spills.add(merged);
            return spills.merged();
        }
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
