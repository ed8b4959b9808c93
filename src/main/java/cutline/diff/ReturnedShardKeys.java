package cutline.diff;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.fold.Unfoldable;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.store.MissingObject;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cutline gives a shard key back by a delete and an insert. If the client's update of that key is before the span, they
 * seem to be of two documents. This looks such pairs up in the earlier log, in batches, and joins those that are of one.
 */
final class ReturnedShardKeys extends AbstractIterator<Write> implements Cursor<Write> {
    private static final int BATCH_BYTES = 2 << 20;
    private static final int WRITE_OVERHEAD_BYTES = 200;

    private final Cursor<Write> source;
    private final PeekingIterator<Write> writes;
    private final Supplier<Optional<DocumentWrites>> longest;
    private final Deque<Write> batch = new ArrayDeque<>();
    private Set<Step> ofOneDocument = Set.of();

    /** For the documents of {@link #key} that have proved to be earlier ones, the numbers of those. */
    private final Map<Integer, Integer> numbers = new HashMap<>();

    private @Nullable Key key;

    private record Step(Key key, ClusterTime time, ByteBuffer before, ByteBuffer after) {
        static @Nullable Step of(Write first, Write last) {
            byte[] before = first.before();
            byte[] after = last.after();
            return before == null || after == null
                    ? null
                    : new Step(first.key(), first.time(), ByteBuffer.wrap(before), ByteBuffer.wrap(after));
        }
    }

    ReturnedShardKeys(Cursor<Write> source, Supplier<Optional<DocumentWrites>> longest) {
        this.source = source;
        this.writes = Iterators.peekingIterator(source);
        this.longest = longest;
    }

    @Override
    protected @Nullable Write computeNext() {
        if (batch.isEmpty()) {
            if (!writes.hasNext()) {
                return endOfData();
            }
            readBatch();
        }
        Write first = batch.remove();
        if (!first.key().equals(key)) {
            key = first.key();
            numbers.clear();
        }
        int number = numbers.getOrDefault(first.document(), first.document());
        Step step = batch.isEmpty() ? null : exchange(first, batch.getFirst());
        Write last = step != null && ofOneDocument.contains(step) ? batch.remove() : first;
        if (last.document() != number) {
            numbers.put(last.document(), number);
        }
        return new Write(
                last.key(),
                last.time(),
                last.shard(),
                first.before(),
                last.after(),
                last.twin(),
                last.byMove(),
                number);
    }

    /** One write, unless that is in doubt. */
    private void readBatch() {
        Set<Step> doubtful = new HashSet<>();
        long bytes = 0;
        do {
            Write write = writes.next();
            batch.add(write);
            Step step = writes.hasNext() ? exchange(write, writes.peek()) : null;
            if (step != null) {
                doubtful.add(step);
                batch.add(writes.next());
            }
            bytes += WRITE_OVERHEAD_BYTES
                    + length(write.before())
                    + length(batch.getLast().after());
        } while (!doubtful.isEmpty() && bytes < BATCH_BYTES && writes.hasNext());
        ofOneDocument = doubtful.isEmpty() ? Set.of() : confirmed(doubtful);
    }

    private Set<Step> confirmed(Set<Step> doubtful) {
        List<Key> keys = doubtful.stream().map(Step::key).distinct().sorted().toList();
        Set<Step> found = new HashSet<>();
        try (Cursor<Write> all = longest.get().map(log -> log.read(keys)).orElseGet(() -> Cursor.of(List.of()))) {
            all.forEachRemaining(write -> Optional.ofNullable(Step.of(write, write))
                    .filter(doubtful::contains)
                    .ifPresent(found::add));
        } catch (Unfoldable | MissingObject | Damaged | Refused unreadable) {
            // Trouble with a past that was not asked about must not stop the reader.
        }
        return found;
    }

    /** Null unless they are a delete and an insert of one id at one time. */
    private static @Nullable Step exchange(Write delete, Write insert) {
        boolean together = delete.after() == null
                && insert.before() == null
                && delete.time().equals(insert.time())
                && delete.key().equals(insert.key());
        return together ? Step.of(delete, insert) : null;
    }

    private static long length(byte @Nullable [] document) {
        return document == null ? 0 : document.length;
    }

    @Override
    public void close() {
        source.close();
    }
}
