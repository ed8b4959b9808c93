package cutline.restore.staging;

import com.google.common.base.Suppliers;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fingerprint;
import cutline.mongo.Endpoint;
import cutline.restore.schema.Indexes;
import cutline.restore.staging.CollectionFill.Shared;
import cutline.restore.staging.FillLimits.Size;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.bson.BsonValue;

/**
 * The collections that one thread fills, one after another: a large one, or several small ones. They share their waits for a
 * majority and their looks for an election, which are most of a small one's commands. See journal/cost-of-a-collection.md.
 */
record FillBatch(Endpoint group, List<CollectionFill> fills, Shared shared) {
    void run() {
        Size largest = Collections.max(
                fills.stream().map(CollectionFill::size).toList(), Comparator.comparingLong(Size::bytes));
        List<CollectionFill> unfilled =
                fills.stream().filter(fill -> !fill.position().inserted()).toList();
        if (!unfilled.isEmpty()) {
            shared.limits().fill(largest, () -> insert(unfilled));
        }
        shared.limits().finish(largest, this::finish);
    }

    private void insert(List<CollectionFill> unfilled) {
        Barrier barrier = new Barrier(group);
        Supplier<BsonValue> commitQuorum = Suppliers.memoize(() -> Indexes.commitQuorum(group));
        unfilled.forEach(fill -> fill.insertAll(barrier, commitQuorum));
        barrier.await();
        unfilled.forEach(CollectionFill::noteInserted);
    }

    /** The documents are read back while the indexes are built. */
    private void finish() {
        fills.forEach(fill -> fill.copy().restoreCap());
        List<Runnable> steps = new ArrayList<>();
        steps.add(this::verify);
        fills.forEach(fill -> steps.addAll(fill.indexBuilds()));
        Parallel.forEach(steps.size(), steps, Runnable::run);
        fills.forEach(CollectionFill::dropLastStandIns);
    }

    private void verify() {
        ClusterTime full = group.awaitMajority();
        fills.forEach(fill -> shared.watch().begin(fill.copy(), full));
        List<Fingerprint> found = ReadBack.withoutElection(
                group, () -> fills.stream().map(fill -> fill.readBack(full)).toList());
        for (int i = 0; i < fills.size(); i++) {
            fills.get(i)
                    .copy()
                    .requireSame(found.get(i), fills.get(i).position().fingerprint());
        }
    }
}
