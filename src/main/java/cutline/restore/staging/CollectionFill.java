package cutline.restore.staging;

import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fingerprint;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.restore.route.IndexProgress;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.Indexes;
import cutline.restore.staging.FillLimits.Size;
import cutline.restore.staging.FillProgress.Open;
import cutline.run.LargeDocuments;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;

/** Fills one staging collection on one group, builds its indexes and verifies it. */
final class CollectionFill {
    private final RestoreContext job;
    private final StagingCopy copy;
    private final Shared shared;
    private final FillTracker tracker;
    private final Size size;
    private final CollectionAt source;
    private final List<Part> parts;
    private final Indexes indexes;
    private final List<BsonDocument> specs;

    /** What all of a group's fills use together. */
    record Shared(
            FillTracker tracker, Throttle throttle, FillLimits limits, StagingOplogWatch watch, int buildsAtOnce) {}

    CollectionFill(StagingCopy copy, Size size, Shared shared) {
        this.job = copy.job();
        this.copy = copy;
        this.shared = shared;
        this.tracker = shared.tracker();
        this.size = size;
        this.source = copy.planned().source();
        this.parts = copy.parts();
        this.indexes = copy.indexes();
        this.specs = copy.indexSpecs();
    }

    /** Returns the position after the last document. */
    Open run(Open from) {
        boolean indexed = !from.inserted() && indexesComeFirst();
        Open position = from.inserted() ? from : shared.limits().fill(size, () -> insertAll(from, indexed));
        shared.limits().finish(size, () -> finish(position.fingerprint(), indexed));
        return position;
    }

    private Open insertAll(Open from, boolean indexesFirst) {
        copy.dropStandIns();
        if (indexesFirst) {
            indexes.build(specs);
        }
        Open position = from;
        while (position.part() < parts.size()) {
            Open next = position;
            position = LargeDocuments.inTurnIf(
                    size.goesAlone(),
                    job.heldLease()::progressed,
                    () -> job.heldLease().watched(() -> insert(next)));
        }
        position = new Open(position.collection(), position.part(), null, position.fingerprint(), true);
        tracker.inserted(
                position,
                FillProgress.weigh(copy.planned(), position.fingerprint().documents()));
        return position;
    }

    /**
     * For a small collection, keeping indexes up to date costs less than the rounds of a replicated index build. But an
     * index that is being made unique refuses new duplicates, though it may hold old ones.
     */
    private boolean indexesComeFirst() {
        return size.isSmall() && specs.stream().noneMatch(spec -> spec.containsKey("prepareUnique"));
    }

    /** Inserts the rest of one part, and returns the start of the next once a majority holds it all. */
    private Open insert(Open from) {
        Part part = parts.get(from.part());
        try (Batches batches =
                        job.heldLease().waiting(() -> Batches.of(job.desired().past(), source, part, from));
                Pipeline pipeline = new Pipeline(copy, tracker)) {
            while (job.heldLease().waiting(batches::hasNext)) {
                List<byte[]> batch = job.heldLease().waiting(batches::next);
                job.heldLease()
                        .addBytesRead(batch.stream()
                                .mapToLong(document -> document.length)
                                .sum());
                pipeline.add(
                        shared.throttle().admit(batch, () -> copy.insert(batch, parts.size() > 1)), batches.position());
            }
            pipeline.drain();
            return batches.nextPart();
        }
    }

    /** One build uses one core, so the indexes are shared among several, and the documents are read back meanwhile. */
    private void finish(Fingerprint expected, boolean indexed) {
        copy.restoreCap();
        List<Runnable> steps = new ArrayList<>();
        steps.add(() -> readBack(expected));
        if (!indexed) {
            IndexProgress progress = new IndexProgress(job, copy.group());
            int perBuild = Math.max(1, Math.ceilDiv(specs.size(), shared.buildsAtOnce()));
            Lists.partition(specs, perBuild).forEach(some -> steps.add(() -> progress.build(indexes, some)));
        }
        Parallel.forEach(steps.size(), steps, Runnable::run);
        indexes.requireOnly(specs);
    }

    private void readBack(Fingerprint expected) {
        ClusterTime full = copy.group().awaitMajority();
        shared.watch().begin(copy, full);
        LargeDocuments.runInTurnIf(size.goesAlone(), job.heldLease()::progressed, () -> copy.verify(expected, full));
    }
}
