package cutline.run;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges sorted cursors into one, and drops exact duplicates. Closing it closes them all. */
public final class Merge extends AbstractIterator<Version> implements Cursor<Version> {
    private final List<? extends Cursor<Version>> inputs;
    private final PriorityQueue<PeekingIterator<Version>> waiting =
            new PriorityQueue<>(Comparator.comparing(PeekingIterator::peek));
    // One input often leads for long stretches, so the leader stays out of the heap.
    private @Nullable PeekingIterator<Version> leader;
    private @Nullable Version last;

    public Merge(List<? extends Cursor<Version>> inputs) {
        this.inputs = inputs;
    }

    @Override
    protected @Nullable Version computeNext() {
        if (last == null) {
            inputs.stream().filter(Cursor::hasNext).forEach(input -> waiting.add(Iterators.peekingIterator(input)));
        }
        while (true) {
            if (leader == null || !leader.hasNext()) {
                leader = waiting.poll();
            } else if (!waiting.isEmpty()
                    && leader.peek().compareTo(waiting.element().peek()) > 0) {
                waiting.add(leader);
                leader = waiting.poll();
            }
            if (leader == null) {
                return endOfData();
            }
            Version next = leader.next();
            if (!repeatsLast(next)) {
                last = next;
                return next;
            }
        }
    }

    private boolean repeatsLast(Version next) {
        return last != null
                && last.compareTo(next) == 0
                && last.kind() == next.kind()
                && Arrays.equals(last.body(), next.body());
    }

    @Override
    public void close() {
        inputs.forEach(Cursor::close);
    }
}
