package cutline.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Runs in key order that do not overlap, so that a merge needs only one of them open at a time. */
record Lane(List<RunRef> runs) {
    private static final int LEAST_LOCAL_BYTES = 4 << 10;

    /** The fewest lanes that hold {@code runs}, largest first. */
    static List<Lane> arrange(List<RunRef> runs) {
        PriorityQueue<List<RunRef>> lanes =
                new PriorityQueue<>(Comparator.comparing(lane -> lane.getLast().lastKey()));
        for (RunRef run :
                runs.stream().sorted(Comparator.comparing(RunRef::firstKey)).toList()) {
            boolean fits =
                    !lanes.isEmpty() && lanes.element().getLast().lastKey().compareTo(run.firstKey()) < 0;
            List<RunRef> lane = fits ? lanes.remove() : new ArrayList<>();
            lane.add(run);
            lanes.add(lane);
        }
        return lanes.stream()
                .map(Lane::new)
                .sorted(Comparator.comparingLong(Lane::storedBytes).reversed())
                .toList();
    }

    long storedBytes() {
        return RunRef.storedBytes(runs);
    }

    /** What reading this lane holds in memory, with the least read-ahead. */
    long memory() {
        return 3L * Math.max(largestBlock(), Block.TARGET_BYTES);
    }

    /** The same from a local copy: a block, and the version that was last taken from it. */
    long memoryWhenLocal() {
        int block = Math.max(largestBlock(), LEAST_LOCAL_BYTES);
        return block + 2L * Math.max(0, block - Block.TARGET_BYTES);
    }

    int largestBlock() {
        return runs.stream().mapToInt(RunRef::largestBlock).max().orElse(0);
    }
}
