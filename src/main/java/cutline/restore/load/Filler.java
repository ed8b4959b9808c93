package cutline.restore.load;

import cutline.base.Parallel;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt.Part;
import cutline.restore.load.FillProgress.Open;
import cutline.restore.load.Turns.Size;
import cutline.restore.plan.Name;
import cutline.restore.plan.Planned;
import cutline.restore.steps.Shift;
import cutline.restore.target.Assignment;
import cutline.restore.target.Catalog;
import cutline.restore.target.Endpoint;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * One group's part of the fill: several collections at a time and the largest first, so that their index builds, which use
 * few cores, run beside the others' inserts.
 */
final class Filler {
    private static final int COLLECTIONS_AT_ONCE = 16;

    private final Assignment job;
    private final List<Planned> collections;
    private final FillTracker tracker;

    Filler(Assignment job, List<Planned> collections, Shift shift) {
        this.job = job;
        this.collections = collections;
        this.tracker = new FillTracker(shift, job.site().clock(), collections.size());
    }

    void run() {
        boolean holdsData = job.blueprint().placement().targets().contains(job.shard());
        Endpoint group = new Endpoint(job.site().place().primary(), job.hold()::progressed);
        // Only ever by staging name: the UUID outlives the rename, and would lead a stale holder to the live
        // collection.
        Map<Name, UUID> here = holdsData
                ? Catalog.read(group, job.blueprint().scope()::touches).collections()
                : Map.of();
        job.hold().note("filling");
        List<Size> sizes =
                job.hold().waiting(() -> Parallel.map(COLLECTIONS_AT_ONCE, collections, each -> size(each, here)));
        tracker.expect(sizes.stream().map(Size::bytes).toList());
        Throttle throttle = new Throttle(job, group, "filling");
        Turns turns = new Turns();
        Parallel.forEach(COLLECTIONS_AT_ONCE, Collections.nCopies(COLLECTIONS_AT_ONCE, here), _ -> {
            for (Optional<Open> next = tracker.take(); next.isPresent(); next = tracker.take()) {
                Planned collection = collections.get(next.get().collection());
                UUID uuid = here.get(collection.staging(job.operation()));
                if (uuid == null) {
                    tracker.verified(next.get(), 0);
                } else {
                    Size size = sizes.get(next.get().collection());
                    new CollectionFill(
                                    job, new StagingCopy(job, group, collection, uuid), tracker, throttle, turns, size)
                            .run(next.get());
                }
            }
        });
        tracker.save();
    }

    private Size size(Planned collection, Map<Name, UUID> here) {
        ClusterAt past = job.blueprint().past();
        List<Part> parts = here.containsKey(collection.staging(job.operation()))
                ? job.blueprint().partsFor(collection, job.shard())
                : List.of();
        return new Size(parts.stream().mapToLong(past::estimateBytes).sum(), past.hasLargeDocuments(parts));
    }
}
