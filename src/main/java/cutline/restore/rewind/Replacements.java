package cutline.restore.rewind;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import cutline.diff.CollectionPair;
import cutline.diff.Repair;
import cutline.diff.Repair.Action;
import cutline.run.Key;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Tries replacing documents where they are, which leaves most index entries alone, and remembers where that worked. */
final class Replacements {
    /** A refusal wastes a batch's work, and its cause often recurs. */
    private static final int BATCHES_SKIPPED_AFTER_REFUSAL = 32;

    private final Transactions transactions;
    private final RangeSet<Key> done = TreeRangeSet.create();
    private final Set<UUID> abandoned = new HashSet<>();
    private @Nullable Key lastKey;
    private int toSkip;

    Replacements(Transactions transactions) {
        this.transactions = transactions;
    }

    /** Takes one pass's batches in key order. Any thread may run the result, which tells whether the batch is written. */
    synchronized BooleanSupplier of(CollectionPair collection, List<Repair> batch) {
        Key first = batch.getFirst().key();
        Key last = batch.getLast().key();
        if (abandoned.contains(collection.uuid())
                || batch.stream().noneMatch(repair -> repair.action() == Action.REPLACE)
                || (!collection.hasRivalValues() && isSkipped())) {
            return () -> false;
        }
        // Each range starts where the last one ended, so that they merge.
        Range<Key> keys = lastKey != null && lastKey.sameCollection(first)
                ? Range.openClosed(lastKey, last)
                : Range.closed(first, last);
        lastKey = last;
        return () -> note(collection, keys, transactions.tryReplacing(collection, batch));
    }

    /** In a collection with rival values, whether this holder has replaced a document that it was given to replace. */
    synchronized boolean cover(Key key) {
        return done.contains(key);
    }

    private boolean isSkipped() {
        toSkip = Math.max(toSkip - 1, -1);
        return toSkip >= 0;
    }

    /** Giving up on a collection whose outcomes are remembered keeps {@link #done} to a few ranges for each. */
    private synchronized boolean note(CollectionPair collection, Range<Key> keys, boolean replaced) {
        if (!collection.hasRivalValues()) {
            toSkip = replaced ? toSkip : BATCHES_SKIPPED_AFTER_REFUSAL;
        } else if (replaced) {
            done.add(keys);
        } else {
            abandoned.add(collection.uuid());
        }
        return replaced;
    }
}
