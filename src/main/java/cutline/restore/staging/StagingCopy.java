package cutline.restore.staging;

import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.filebuild.Duplicates;
import cutline.fold.Definitions;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.ValidatorSyntax;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.Name;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.Switch;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.InsertOptions;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.TtlRules;
import cutline.restore.schema.VerbatimInserts;
import cutline.restore.staging.FillLimits.Size;
import cutline.restore.staging.FillProgress.Open;
import cutline.run.LargeDocuments;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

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

    /** Unless the order counts, only the primary is waited for; see {@link Barrier}. {@code merging} says that several shards' documents meet here. */
    public void insert(List<byte[]> batch, boolean merging) {
        // In stretches, for the sake of a capped collection's order.
        for (int start = 0, end = 1; start < batch.size(); end++) {
            boolean verbatim = VerbatimInserts.isNeededFor(batch.get(start));
            if (end == batch.size() || VerbatimInserts.isNeededFor(batch.get(end)) != verbatim) {
                if (verbatim) {
                    new VerbatimInserts(job.hosts().fence(), group).insert(name(), batch.subList(start, end));
                } else {
                    insertAsUsual(batch.subList(start, end), merging);
                }
                start = end;
            }
        }
    }

    private void insertAsUsual(List<byte[]> batch, boolean merging) {
        List<RawBsonDocument> documents = Lists.transform(batch, RawBsonDocument::new);
        BsonDocument insert = command("insert");
        insert.putAll(Fields.of("documents", documents, "ordered", false));
        // If an election could undo this batch, the next might reach the new primary first, and a repeat cannot mend
        // the order.
        if (!source().keepsInsertionOrder()) {
            insert.putAll(Fields.of("writeConcern", Fields.of("w", 1)));
        }
        insert.putAll(InsertOptions.asTheyWere(source()));
        BsonArray duplicates = send(insert).getArray("writeErrors", new BsonArray());
        if (merging && !duplicates.isEmpty()) {
            requireSame(duplicates.stream()
                    .map(error ->
                            documents.get(error.asDocument().getNumber("index").intValue()))
                    .toList());
        }
    }

    /** Lowering a cap evicts nothing before the next insert. */
    public void restoreCap() {
        BsonDocument options = source().options();
        if (source().isCapped()) {
            BsonDocument collMod = command("collMod").append("cappedSize", options.get("size"));
            if (options.containsKey("max")) {
                collMod.append("cappedMax", options.get("max"));
            }
            group.change(name().db(), collMod);
        }
    }

    /** Fails unless it holds just what is expected, with all that was written up to {@code since}. */
    void verify(Fingerprint expected, ClusterTime since) {
        Fingerprint found = new ReadBack(group, name(), uuid, source().keepsInsertionOrder()).find(expected, since);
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
        BsonDocument wanted = source().options().clone();
        wanted.remove(TtlRules.SECONDS);
        BsonDocument listed =
                LiveCatalog.options(group, name(), uuid).orElseThrow(() -> changed("it was dropped or renamed"));
        if (!listed.containsKey(ValidatorSyntax.OPTION) && ValidatorSyntax.isBrokenIn(wanted, group.server())) {
            wanted.remove(ValidatorSyntax.OPTION);
        }
        Definitions.differentOption(wanted, listed)
                .map(option -> "its option " + option)
                .or(() -> indexes().firstOtherThan(indexSpecs()).map(index -> "its index " + index))
                .ifPresent(change -> {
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

    private BsonDocument send(BsonDocument insert) {
        Set<Integer> tolerated = Set.of(ErrorCodes.DUPLICATE_KEY);
        try {
            return group.change(name().db(), insert, tolerated);
        } catch (Rejected rejected) {
            if (rejected.code() != ErrorCodes.MIXED_SCHEMA) {
                throw rejected;
            }
            allowMixedBuckets(job, planned);
            return group.change(name().db(), insert, tolerated);
        }
    }

    /** Buckets written by old versions can mix types in one field, and the collection must be told so. */
    public static void allowMixedBuckets(RestoreContext job, Planned series) {
        Name staging = series.staging(job.operation()).visible();
        job.hosts()
                .router()
                .change(
                        staging.db(),
                        Fields.of("collMod", staging.collection(), "timeseriesBucketsMayHaveMixedSchemaData", true));
    }

    /** A duplicate is usually an earlier try's work, but two shards may each have had a document with one id. */
    private void requireSame(List<RawBsonDocument> refused) {
        List<byte[]> documents =
                Lists.transform(refused, document -> RawDocument.of(document).copy());
        Set<ByteBuffer> held = new HashSet<>();
        BsonDocument find = command("find").append("filter", Fields.of("_id", Ids.among(documents)));
        group.scan(name().db(), find, document -> held.add(ByteBuffer.wrap(document)));
        for (RawBsonDocument document : refused) {
            if (!held.contains(document.getByteBuffer().asNIO())) {
                throw Duplicates.onTwoShards(planned.name().toString());
            }
        }
    }

    private BsonDocument command(String verb) {
        return Fields.of(verb, name().collection(), "collectionUUID", uuid);
    }

    public Name name() {
        return planned.staging(job.operation());
    }

    private CollectionAt source() {
        return planned.source();
    }
}
