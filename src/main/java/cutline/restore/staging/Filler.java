package cutline.restore.staging;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.mongo.Endpoint;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.Indexes;
import cutline.restore.staging.CollectionFill.Shared;
import cutline.restore.staging.FillLimits.Size;
import cutline.restore.staging.FillProgress.Open;
import cutline.restore.staging.FillProgress.Swept;
import cutline.run.Key;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * One group's part of the fill: several collections at a time and the largest first, so that their index builds, which use
 * few cores, run beside the others' inserts.
 */
final class Filler {
    private static final int COLLECTIONS_AT_ONCE = 16;
    private static final Size NOTHING = new Size(0, false);

    private final RestoreContext job;
    private final List<Planned> collections;
    private final FillTracker tracker;
    private final Queue<CollectionFill> unswept = new ConcurrentLinkedQueue<>();
    private final CountDownLatch filling = new CountDownLatch(COLLECTIONS_AT_ONCE);

    Filler(RestoreContext job, List<Planned> collections, TaskRun taskRun) {
        this.job = job;
        this.tracker = new FillTracker(
                taskRun,
                job.context().clock(),
                job.hosts().sealing(),
                collections.size(),
                () -> collections.size() > COLLECTIONS_AT_ONCE
                        && LiveAgents.of(job.context().control()).allSupport(AgentInfo.STORE_ORDER));
        // Small collections share blocks with their neighbours in the store, which a reader keeps only for a while.
        this.collections = tracker.isInStoreOrder()
                ? collections.stream()
                        .sorted(Comparator.comparing(
                                each -> Key.first(each.source().uuid())))
                        .toList()
                : collections;
    }

    /** Fills the holder's own group. */
    void run() {
        boolean holdsData = job.desired().placement().targets().contains(job.shard());
        Endpoint group = new Endpoint(job.context().place().primary(), job.heldLease()::progressed);
        fill(job.shard(), group, holdsData ? StagingCopy.on(job, job.shard(), group, collections) : Map.of());
    }

    /** Fills a shard that has no holder; see {@link JoinedShards}. */
    void runOn(String shard) {
        Endpoint group = job.hosts().shard(shard);
        fill(shard, group, StagingCopy.on(job, shard, group, collections));
    }

    private void fill(String shard, Endpoint group, Map<Integer, StagingCopy> copies) {
        job.heldLease().note("filling");
        if (!copies.isEmpty()) {
            Work.enter(WorkKind.LOADING);
        }
        List<Size> sizes = Parallel.map(
                COLLECTIONS_AT_ONCE,
                IntStream.range(0, collections.size()).boxed().toList(),
                number -> Optional.ofNullable(copies.get(number))
                        .map(StagingCopy::size)
                        .orElse(NOTHING));
        tracker.expect(sizes.stream().map(Size::bytes).toList());
        List<StagingCopy> verified = tracker.alreadyVerified().stream()
                .map(copies::get)
                .filter(Objects::nonNull)
                .toList();
        StagingOplogWatch watch = new StagingOplogWatch(group, verified, tracker.sweptTo());
        Shared shared = new Shared(
                tracker, new Throttle(job, group, "filling"), new FillLimits(), watch, Indexes.buildsAtOnce(group));

        List<Runnable> threads = new ArrayList<>();
        threads.add(() -> sweepUntilFilled(shard, watch));
        threads.addAll(Collections.nCopies(COLLECTIONS_AT_ONCE, () -> fillInTurn(group, copies, sizes, shared)));
        Parallel.forEach(threads.size(), threads, Runnable::run);
        tracker.save();
    }

    private void fillInTurn(Endpoint group, Map<Integer, StagingCopy> copies, List<Size> sizes, Shared shared) {
        for (List<Open> taken = tracker.take(COLLECTIONS_AT_ONCE);
                !taken.isEmpty();
                taken = tracker.take(COLLECTIONS_AT_ONCE)) {
            List<CollectionFill> fills = new ArrayList<>();
            for (Open from : taken) {
                StagingCopy copy = copies.get(from.collection());
                if (copy == null) {
                    tracker.verified(from, 0);
                } else {
                    fills.add(new CollectionFill(copy, sizes.get(from.collection()), shared, from));
                }
            }
            if (!fills.isEmpty()) {
                new FillBatch(group, fills, shared).run();
                unswept.addAll(fills);
            }
        }
        filling.countDown();
    }

    /** A copy counts as verified only after a sweep, so that one saved time can stand for them all. */
    private void sweepUntilFilled(String shard, StagingOplogWatch watch) {
        boolean filled;
        do {
            filled = awaitFilled();
            List<CollectionFill> finished = Lists.newArrayList(Iterables.consumingIterable(unswept));
            watch.sweep(Lists.transform(finished, CollectionFill::copy));
            ClusterTime sweptTo = watch.sweptTo();
            tracker.swept(sweptTo == null ? null : new Swept(shard, sweptTo));
            finished.forEach(
                    each -> tracker.verified(each.position(), each.copy().marks()));
        } while (!filled);
    }

    private boolean awaitFilled() {
        try {
            return filling.await(StagingOplogWatch.SWEEP_EVERY.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }
}
