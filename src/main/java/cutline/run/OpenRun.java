package cutline.run;

import com.google.common.collect.Comparators;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A run that a {@link Front} has reached: the wanted blocks that lie ahead of it, and those that it is in. */
final class OpenRun {
    private final RunRef run;
    private final @Nullable KeyFilter filter;
    private final Deque<PlannedBlock> ahead = new ArrayDeque<>();
    private final Deque<PlannedBlock> reached = new ArrayDeque<>();

    private OpenRun(RunRef run, @Nullable KeyFilter filter) {
        this.run = run;
        this.filter = filter;
    }

    static OpenRun of(RunFetcher fetcher, RunRef run, Selection selection, int requestBytes, ReadAhead readAhead) {
        return of(fetcher.index(run), selection, requestBytes, extent -> readAhead.request(fetcher, run, extent));
    }

    /** Waits for {@code whole}, and passes its hold on to the blocks. */
    static OpenRun ofWhole(RunRef run, Selection selection, ReadAhead.Request whole) {
        try {
            return of(RunIndex.decode(run, whole.await()), selection, Integer.MAX_VALUE, extent -> {
                extent.blocks().forEach(_ -> whole.retain());
                return whole;
            });
        } finally {
            whole.release();
        }
    }

    private static OpenRun of(
            RunIndex index, Selection selection, int requestBytes, Function<Extent, ReadAhead.Request> requests) {
        OpenRun open = new OpenRun(index.run(), selection.isOfRanges() ? index.filter() : null);
        List<Integer> numbers = selection.blockNumbers(index);
        List<Block> blocks = numbers.stream().map(index.blocks()::get).toList();
        Key lowest = index.run().firstKey();
        for (Extent extent : Extent.coalesce(blocks, requestBytes)) {
            ReadAhead.Request request = requests.apply(extent);
            for (Block block : extent.blocks()) {
                int number = numbers.get(open.ahead.size());
                lowest = Comparators.max(lowest, index.lowestKeyOf(number));
                open.ahead.add(new PlannedBlock(block, lowest, index.lastKeys().get(number), request));
            }
        }
        return open;
    }

    /** As one block with all the run's keys, which fails each piece that reaches it and no other. */
    static OpenRun unreadable(RunRef run, RuntimeException failure, ReadAhead readAhead) {
        OpenRun open = new OpenRun(run, null);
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
        return reached.getLast();
    }

    /** The reached blocks, if they may hold any of {@code wanted}. */
    Optional<MergeInput> inputFor(List<KeyRange> wanted) {
        if (wanted.isEmpty() || (filter != null && !filter.mayHaveCollectionOf(wanted.getFirst()))) {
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
