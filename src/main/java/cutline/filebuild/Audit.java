package cutline.filebuild;

import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.filebuild.sort.SortedRun;
import cutline.wiredtiger.Batch;
import cutline.wiredtiger.TableSum;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;

/**
 * Builds a few of the pulled stretches again, and compares their sums. That finds a machine which errs often. See
 * journal/checking-one-build.md. Thread-safe.
 */
final class Audit {
    private static final int STRETCHES_A_REPEAT = 32;

    /** Each stretch has this many takers, and all of them repeat some. */
    private final int takers;

    private final IntConsumer onDisagreement;
    /** Of this batch's pulled stretches that have not been repeated. */
    private final Map<Integer, Map<Table, Sums>> unrepeated = new HashMap<>();

    private final BitSet underWay = new BitSet();
    private final BitSet agreed = new BitSet();
    private int pulled;
    private int repeated;

    private record Table(int collection, int number, List<ClusterTime> orderedFrom) {}

    /** They leave out record ids, which differ from one result to the next. */
    private record Sums(TableSum entries, long runs) {}

    Audit(int members, IntConsumer onDisagreement) {
        this.takers = Math.max(1, members - 1);
        this.onDisagreement = onDisagreement;
    }

    synchronized void pulled(int stretch, StretchResult result, Receiver receiver) {
        pulled++;
        unrepeated.put(stretch, sumsOf(result, receiver));
    }

    /** How many repeats will be owed once so many more stretches have been pulled. */
    synchronized int owed(int morePulled) {
        return Math.max(0, Math.ceilDiv(pulled + morePulled, STRETCHES_A_REPEAT * takers) - repeated);
    }

    synchronized int pulled() {
        return pulled;
    }

    synchronized int agreed() {
        return agreed.cardinality();
    }

    /** The stretches whose repeats have agreed, or none while there is another to make. */
    synchronized BitSet checked() {
        return isSettled() ? (BitSet) agreed.clone() : new BitSet();
    }

    /** Whether no repeat is owed or under way. */
    synchronized boolean isSettled() {
        return underWay.isEmpty() && owed(0) == 0;
    }

    /** For a member that cannot make its repeats, and whose peer has made its own. */
    synchronized void waive() {
        repeated += owed(0);
        underWay.clear();
    }

    synchronized BitSet repeatable() {
        BitSet stretches = new BitSet();
        unrepeated.keySet().forEach(stretches::set);
        return stretches;
    }

    synchronized void endBatch() {
        unrepeated.clear();
    }

    /** Takes this member's own result of a {@link #repeatable} stretch, and writes none of it. */
    synchronized Destination.Delivery repeat(int stretch, Receiver receiver) {
        Map<Table, Sums> theirs = Objects.requireNonNull(unrepeated.remove(stretch));
        repeated++;
        underWay.set(stretch);
        return new Destination.Delivery() {
            @Override
            public Destination.Tables of(int collection) {
                return new Discarded();
            }

            @Override
            public boolean end(StretchResult result) {
                boolean agrees = Maps.difference(theirs, sumsOf(result, receiver))
                        .entriesDiffering()
                        .isEmpty();
                if (!agrees) {
                    onDisagreement.accept(stretch);
                }
                ended(stretch, agrees);
                return false;
            }
        };
    }

    private synchronized void ended(int stretch, boolean agrees) {
        underWay.clear(stretch);
        agreed.set(stretch, agrees);
    }

    /** A table that was given up has no sums, and how often a wildcard index is given an entry depends on the threads. */
    private static Map<Table, Sums> sumsOf(StretchResult result, Receiver receiver) {
        Map<Table, Sums> sums = new HashMap<>();
        for (StretchResult.Share share : result.shares()) {
            for (int number = 0; number < share.tables().size(); number++) {
                StretchResult.Table table = share.tables().get(number);
                CollectionLayout.Table layout =
                        receiver.layoutOf(share.collection()).tables().get(number);
                if (table.givenUp() == null && !layout.getsRepeats()) {
                    sums.put(
                            new Table(share.collection(), number, share.orderedFrom()),
                            layout.holdsRecords() ? ofRecords(table.parts()) : new Sums(table.contents(), 0));
                }
            }
        }
        return sums;
    }

    private static Sums ofRecords(StretchResult.Parts parts) {
        TableSum numbered = parts.batches();
        return new Sums(new TableSum(numbered.entries(), numbered.valueBytes(), 0, numbered.valueHash()), parts.runs());
    }

    private static final class Discarded implements Destination.Tables {
        @Override
        public void add(int table, Batch batch) {
            batch.discard();
        }

        @Override
        public void add(int table, SortedRun run) {}

        @Override
        public Optional<String> whyGivenUp(int table) {
            return Optional.empty();
        }
    }
}
