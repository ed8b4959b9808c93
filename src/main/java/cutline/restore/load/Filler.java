package cutline.restore.load;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.restore.load.CollectionFill.Shared;
import cutline.restore.load.FillProgress.Open;
import cutline.restore.load.FillProgress.Swept;
import cutline.restore.load.Turns.Size;
import cutline.restore.plan.Planned;
import cutline.restore.steps.Shift;
import cutline.restore.target.Assignment;
import cutline.restore.target.Endpoint;
import cutline.restore.target.Indexes;
import java.util.ArrayList;
import java.util.Collections;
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

    private record Finished(StagingCopy copy, Open position) {}

    private final Assignment job;
    private final List<Planned> collections;
    private final FillTracker tracker;
    private final Queue<Finished> unswept = new ConcurrentLinkedQueue<>();
    private final CountDownLatch filling = new CountDownLatch(COLLECTIONS_AT_ONCE);

    Filler(Assignment job, List<Planned> collections, Shift shift) {
        this.job = job;
        this.collections = collections;
        this.tracker = new FillTracker(shift, job.site().clock(), collections.size());
    }

    void run() {
        boolean holdsData = job.blueprint().placement().targets().contains(job.shard());
        Endpoint group = new Endpoint(job.site().place().primary(), job.hold()::progressed);
        Map<Integer, StagingCopy> copies = holdsData ? StagingCopy.on(job, job.shard(), group, collections) : Map.of();
        job.hold().note("filling");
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
        Watch watch = new Watch(group, verified, tracker.sweptTo());
        Shared shared = new Shared(
                tracker, new Throttle(job, group, "filling"), new Turns(), watch, Indexes.buildsAtOnce(group));

        List<Runnable> threads = new ArrayList<>();
        threads.add(() -> sweepUntilFilled(watch));
        threads.addAll(Collections.nCopies(COLLECTIONS_AT_ONCE, () -> fillInTurn(copies, sizes, shared)));
        Parallel.forEach(threads.size(), threads, Runnable::run);
        tracker.save();
    }

    private void fillInTurn(Map<Integer, StagingCopy> copies, List<Size> sizes, Shared shared) {
        for (Optional<Open> next = tracker.take(); next.isPresent(); next = tracker.take()) {
            Open from = next.get();
            StagingCopy copy = copies.get(from.collection());
            if (copy == null) {
                tracker.verified(from, 0);
            } else {
                unswept.add(
                        new Finished(copy, new CollectionFill(copy, sizes.get(from.collection()), shared).run(from)));
            }
        }
        filling.countDown();
    }

    /** A copy counts as verified only after a sweep, so that one saved time can stand for them all. */
    private void sweepUntilFilled(Watch watch) {
        boolean filled;
        do {
            filled = awaitFilled();
            List<Finished> finished = Lists.newArrayList(Iterables.consumingIterable(unswept));
            watch.sweep(Lists.transform(finished, Finished::copy));
            ClusterTime sweptTo = watch.sweptTo();
            tracker.swept(sweptTo == null ? null : new Swept(job.shard(), sweptTo));
            finished.forEach(each -> tracker.verified(each.position(), marks(each.copy())));
        } while (!filled);
    }

    private boolean awaitFilled() {
        try {
            return filling.await(Watch.SWEEP_EVERY.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }

    private static long marks(StagingCopy copy) {
        return copy.parts().stream()
                .mapToLong(part -> FillProgress.mark(copy.uuid(), part))
                .sum();
    }
}
