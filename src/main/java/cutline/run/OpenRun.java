package cutline.run;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A run that a {@link Front} has reached: the wanted blocks that lie ahead of it, and those that it is in. It keeps
 * nothing else of the run's index, whose key filter alone can take a megabyte.
 */
final class OpenRun {
    private final RunRef run;
    private final Predicate<KeyRange> mayHave;
    /** The blocks of the next request, or none if there are no more. */
    private final Supplier<List<PlannedBlock>> later;

    private final Deque<PlannedBlock> ahead;
    private final Deque<PlannedBlock> reached = new ArrayDeque<>();

    private OpenRun(RunRef run, Predicate<KeyRange> mayHave, Supplier<List<PlannedBlock>> later) {
        this.run = run;
        this.mayHave = mayHave;
        this.later = later;
        this.ahead = new ArrayDeque<>(later.get());
    }

    static OpenRun of(RunFetcher fetcher, RunRef run, Selection selection, int requestBytes, ReadAhead readAhead) {
        RunIndex index = selection.indexOf(run, fetcher);
        BlockPlan plan = BlockPlan.of(index, selection.blockNumbers(index), requestBytes);
        readAhead.countPlan(plan.hasNext() ? plan.bytes() : 0);
        return new OpenRun(run, selection.passingFilterOf(index), () -> {
            if (!plan.hasNext()) {
                return List.of();
            }
            List<PlannedBlock> blocks = plan.next(extent -> readAhead.request(fetcher, run, extent));
            if (!plan.hasNext()) {
                readAhead.countPlan(-plan.bytes());
            }
            return blocks;
        });
    }

    /** Waits for {@code whole}, and passes its hold on to the blocks. */
    static OpenRun ofWhole(RunRef run, Selection selection, ReadAhead.Request whole) {
        try {
            RunIndex index = RunIndex.decode(run, whole.await());
            List<Integer> numbers = selection.blockNumbers(index);
            numbers.forEach(_ -> whole.retain());
            BlockPlan plan = BlockPlan.of(index, numbers, Integer.MAX_VALUE);
            return new OpenRun(
                    run, selection.passingFilterOf(index), () -> plan.hasNext() ? plan.next(_ -> whole) : List.of());
        } finally {
            whole.release();
        }
    }

    /** As one block with all the run's keys, which fails each piece that reaches it and no other. */
    static OpenRun unreadable(RunRef run, RuntimeException failure, ReadAhead readAhead) {
        OpenRun open = new OpenRun(run, _ -> true, List::of);
        Block block = new Block(0, 0, 0, 0);
        ReadAhead.Request request = readAhead.failed(run, new Extent(List.of(block)), failure);
        open.ahead.add(new PlannedBlock(block, run.firstKey(), run.lastKey(), request));
        return open;
    }

    RunRef run() {
        return run;
    }

    boolean hasBlocksAhead() {
        return !ahead.isEmpty();
    }

    Key nextKey() {
        return ahead.element().lowest();
    }

    PlannedBlock reachNext() {
        reached.add(ahead.remove());
        if (ahead.isEmpty()) {
            ahead.addAll(later.get());
        }
        return reached.getLast();
    }

    /** The reached blocks, if they may hold any of {@code wanted}. */
    Optional<MergeInput> inputFor(List<KeyRange> wanted) {
        if (wanted.isEmpty() || !mayHave.test(wanted.getFirst())) {
            return Optional.empty();
        }
        List<PlannedBlock> blocks = new ArrayList<>(reached);
        blocks.removeIf(block -> block.highest().compareTo(wanted.getFirst().from()) < 0);
        return blocks.isEmpty() ? Optional.empty() : Optional.of(new RunInput(run, blocks, wanted));
    }

    /** Lets go of the blocks that end before {@code key}, or of all. Returns whether any of the run is left. */
    boolean moveTo(@Nullable Key key) {
        while (!reached.isEmpty() && (key == null || reached.element().highest().compareTo(key) < 0)) {
            reached.remove().request().release();
        }
        return !reached.isEmpty() || !ahead.isEmpty();
    }
}
