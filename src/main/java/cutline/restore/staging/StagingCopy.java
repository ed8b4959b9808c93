package cutline.restore.staging;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.Fingerprint;
import cutline.mongo.Endpoint;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.Name;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.Switch;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.staging.FillLimits.Size;
import cutline.restore.staging.FillProgress.Open;
import cutline.run.LargeDocuments;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;

/**
 * One staging collection on one group. Every command carries its UUID, so the server refuses them all once it has been
 * renamed or dropped. Until then a stale holder can only insert what its successor would.
 */
public record StagingCopy(RestoreContext job, String shard, Endpoint group, Planned planned, UUID uuid) {
    /** Those of {@code collections} that {@code group} holds, by their number. An unsharded one counts only in its database's home. */
    public static Map<Integer, StagingCopy> on(
            RestoreContext job, String shard, Endpoint group, List<Planned> collections) {
        // Only ever by staging name: the UUID outlives the rename, and would lead a stale holder to the live
        // collection.
        Map<Name, UUID> here =
                LiveCatalog.read(group, job.desired().scope()::touches).collections();
        Map<Integer, StagingCopy> copies = new HashMap<>();
        for (int number = 0; number < collections.size(); number++) {
            UUID uuid = here.get(collections.get(number).staging(job.operation()));
            if (uuid != null) {
                copies.put(number, new StagingCopy(job, shard, group, collections.get(number), uuid));
            }
        }
        List<Planned> unsharded = copies.values().stream()
                .map(StagingCopy::planned)
                .filter(collection -> !collection.isSharded())
                .toList();
        Set<String> away = HomeMoves.of(job, unsharded).awayFrom(shard);
        copies.values()
                .removeIf(copy ->
                        !copy.planned().isSharded() && away.contains(copy.name().db()));
        return copies;
    }

    public List<Part> parts() {
        return job.desired().partsFor(planned, shard);
    }

    /** Stands for its parts being in this very collection. A sum of these stands for a list of copies. */
    public long marks() {
        return parts().stream().mapToLong(part -> FillProgress.mark(uuid, part)).sum();
    }

    Size size() {
        ClusterAt past = job.desired().past();
        List<Part> parts = parts();
        return job.heldLease()
                .waiting(() ->
                        new Size(parts.stream().mapToLong(past::estimateBytes).sum(), past.hasLargeDocuments(parts)));
    }

    public Indexes indexes() {
        return new Indexes(group, name(), uuid);
    }

    /** The secondary indexes that it has when it is finished: those that its parts had. */
    public List<BsonDocument> indexSpecs() {
        return Indexes.stagingSpecsOf(source().heldBy(parts()));
    }

    /** The server gives a new time series an index of its own, which the source may have defined otherwise. */
    public void dropStandIns() {
        List<BsonDocument> specs = indexSpecs();
        if (source().isTimeSeries()) {
            indexes().dropOthers(specs);
        } else if (planned.isSharded()) {
            indexes().dropOtherNames(specs);
        }
    }

    public void insert(List<byte[]> batch, boolean merging) {
        writer().insert(batch, merging);
    }

    public void restoreCap() {
        writer().restoreCap();
    }

    ReadBack readBack() {
        return new ReadBack(group, name(), uuid, source().keepsInsertionOrder());
    }

    /** Fails unless it holds just what is expected, with all that was written up to {@code since}. */
    private void verify(Fingerprint expected, ClusterTime since) {
        requireSame(readBack().find(expected, since), expected);
    }

    void requireSame(Fingerprint found, Fingerprint expected) {
        if (!found.equals(expected)) {
            throw new Failure("the staging copy of " + planned.name() + " differs from the backup: it holds "
                    + found.documents() + " documents of " + found.bytes() + " bytes, and should hold "
                    + expected.documents() + " of " + expected.bytes());
        }
    }

    /** For a holder that did not fill it, and so has to fold it first. */
    void verifyAgainstBackup(ClusterTime since, FillLimits limits) {
        Size size = size();
        requireDefinition();
        limits.finish(
                size,
                () -> LargeDocuments.runInTurnIf(
                        size.goesAlone(),
                        job.heldLease()::progressed,
                        () -> verify(job.heldLease().waiting(this::fold), since)));
    }

    /** Fails unless it has the options and indexes that a finished copy should have. */
    public void requireDefinition() {
        writer().differentDefinition(indexSpecs()).ifPresent(change -> {
            throw changed(change);
        });
    }

    public Failure changed(String how) {
        return Switch.changedInStaging(name(), planned.name(), how);
    }

    private Fingerprint fold() {
        Open position = Open.start(0);
        for (Part part : parts()) {
            try (Batches batches = Batches.of(job.desired().past(), source(), part, position)) {
                batches.forEachRemaining(_ -> {});
                position = batches.nextPart();
            }
        }
        return position.fingerprint();
    }

    public static void allowMixedBuckets(RestoreContext job, Planned series) {
        CollectionWriter.allowMixedBuckets(job.hosts(), series.staging(job.operation()));
    }

    private CollectionWriter writer() {
        return new CollectionWriter(job.hosts(), group, planned, name(), uuid);
    }

    public Name name() {
        return planned.staging(job.operation());
    }

    private CollectionAt source() {
        return planned.source();
    }
}
