package cutline.restore.staging;

import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.bson.Fingerprint;
import cutline.past.CollectionAt.Part;
import cutline.restore.route.IndexProgress;
import cutline.restore.route.RestoreContext;
import cutline.restore.staging.FillLimits.Size;
import cutline.restore.staging.FillProgress.Open;
import cutline.run.LargeDocuments;
import java.util.List;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** The steps that fill one staging collection on one group, build its indexes and read it back. A {@link FillBatch} takes them. */
final class CollectionFill {
    private final RestoreContext job;
    private final StagingCopy copy;
    private final Shared shared;
    private final Size size;
    private final List<Part> parts;
    private final List<BsonDocument> specs;
    private final boolean indexesComeFirst;
    private Open position;

    /** What all of a group's fills use together. */
    record Shared(
            FillTracker tracker, Throttle throttle, FillLimits limits, StagingOplogWatch watch, int buildsAtOnce) {}

    CollectionFill(StagingCopy copy, Size size, Shared shared, Open from) {
        this.job = copy.job();
        this.copy = copy;
        this.shared = shared;
        this.size = size;
        this.parts = copy.parts();
        this.specs = copy.indexSpecs();
        this.position = from;
        // For a small collection, keeping indexes up to date costs less than the rounds of a replicated index build.
        // But an
        // index that is being made unique refuses new duplicates, though it may hold old ones.
        this.indexesComeFirst = !from.inserted()
                && size.isSmall()
                && specs.stream().noneMatch(spec -> spec.containsKey("prepareUnique"));
    }

    StagingCopy copy() {
        return copy;
    }

    Size size() {
        return size;
    }

    Open position() {
        return position;
    }

    /** A majority holds it all only once {@code barrier} has been awaited. */
    void insertAll(Barrier barrier, Supplier<BsonValue> commitQuorum) {
        new ChunkWriter(copy.planned().ranges()).awaitWritten(copy);
        copy.dropStandIns();
        if (indexesComeFirst && !specs.isEmpty()) {
            copy.indexes().buildOnPrimary(specs, commitQuorum.get());
        }
        while (position.part() < parts.size()) {
            position = LargeDocuments.inTurnIf(
                    size.goesAlone(),
                    job.heldLease()::progressed,
                    () -> job.heldLease().watched(() -> insertPart(barrier)));
        }
    }

    /** Once a majority holds every document. */
    void noteInserted() {
        position = new Open(position.collection(), position.part(), null, position.fingerprint(), true);
        shared.tracker()
                .inserted(
                        position,
                        FillProgress.weigh(
                                copy.planned(), position.fingerprint().documents()));
    }

    /** Those that are still due. One build uses one core, so the indexes are shared among several. */
    List<Runnable> indexBuilds() {
        if (indexesComeFirst) {
            return List.of();
        }
        IndexProgress progress = new IndexProgress(job, copy.group());
        int perBuild = Math.max(1, Math.ceilDiv(specs.size(), shared.buildsAtOnce()));
        return Lists.partition(specs, perBuild).stream()
                .<Runnable>map(some -> () -> progress.build(copy.indexes(), some))
                .toList();
    }

    /** See {@link ReadBack#read}. */
    Fingerprint readBack(ClusterTime full) {
        return LargeDocuments.inTurnIf(
                size.goesAlone(),
                job.heldLease()::progressed,
                () -> copy.readBack().read(position.fingerprint(), full));
    }

    /** A stand-in can go only once the index that it stood for is built. */
    void dropLastStandIns() {
        if (copy.planned().isSharded() || !indexesComeFirst) {
            copy.indexes().requireOnly(specs);
        }
    }

    /** Inserts the rest of one part, and returns the start of the next. */
    private Open insertPart(Barrier barrier) {
        Part part = parts.get(position.part());
        try (Batches batches = job.heldLease()
                        .waiting(() ->
                                Batches.of(job.desired().past(), copy.planned().source(), part, position));
                Pipeline pipeline = new Pipeline(copy, shared.tracker(), barrier)) {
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
}
