package cutline.restore.load;

import com.google.common.collect.Lists;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.mongo.ErrorCodes;
import cutline.past.CollectionAt;
import cutline.restore.plan.Name;
import cutline.restore.plan.Planned;
import cutline.restore.target.Assignment;
import cutline.restore.target.Endpoint;
import cutline.restore.target.Indexes;
import cutline.restore.target.InsertOptions;
import cutline.restore.target.Rejected;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/**
 * One staging collection on one group. Every command carries its UUID, so the server refuses them all once it has been
 * renamed or dropped. Until then a stale holder can only insert what its successor would.
 */
record StagingCopy(Assignment job, Endpoint group, Planned planned, UUID uuid) {
    private static final long READ_BYTES = 4 << 20;

    Indexes indexes() {
        return new Indexes(group, name(), uuid);
    }

    /** Only the primary is waited for; see {@link Barrier}. {@code merging} says that several shards' documents meet here. */
    void insert(List<byte[]> batch, boolean merging) {
        List<RawBsonDocument> documents = Lists.transform(batch, RawBsonDocument::new);
        BsonDocument insert = command("insert");
        insert.putAll(Fields.of("documents", documents, "ordered", false, "writeConcern", Fields.of("w", 1)));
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
    void restoreCap() {
        BsonDocument options = source().options();
        if (source().isCapped()) {
            BsonDocument collMod = command("collMod").append("cappedSize", options.get("size"));
            if (options.containsKey("max")) {
                collMod.append("cappedMax", options.get("max"));
            }
            group.change(name().db(), collMod);
        }
    }

    /** Reads everything back in storage order. {@code dbHash} would block writes to the live database meanwhile. */
    void verify(Fingerprint expected) {
        long batchSize = Math.max(1, READ_BYTES / Math.max(1, expected.bytes() / Math.max(1, expected.documents())));
        BsonDocument find =
                command("find").append("hint", Fields.of("$natural", 1)).append("batchSize", new BsonInt64(batchSize));
        Fingerprint found =
                Fingerprint.of(visitor -> group.scan(name().db(), find, visitor), source().keepsInsertionOrder());
        if (!found.equals(expected)) {
            throw new Failure("the staging copy of " + planned.name() + " differs from the backup: it holds "
                    + found.documents() + " documents of " + found.bytes() + " bytes, and should hold "
                    + expected.documents() + " of " + expected.bytes());
        }
    }

    private BsonDocument send(BsonDocument insert) {
        Set<Integer> tolerated = Set.of(ErrorCodes.DUPLICATE_KEY);
        try {
            return group.change(name().db(), insert, tolerated);
        } catch (Rejected rejected) {
            if (rejected.code() != ErrorCodes.MIXED_SCHEMA) {
                throw rejected;
            }
            // Buckets written by old versions can mix types in one field, and the collection must be told so.
            BsonDocument allow = Fields.of(
                    "collMod", name().visible().collection(), "timeseriesBucketsMayHaveMixedSchemaData", true);
            job.hosts().router().change(name().db(), allow);
            return group.change(name().db(), insert, tolerated);
        }
    }

    /** A duplicate is usually an earlier try's work, but two shards may each have had a document with one id. */
    private void requireSame(List<RawBsonDocument> refused) {
        List<BsonValue> ids =
                refused.stream().map(document -> document.get("_id")).toList();
        Set<ByteBuffer> held = new HashSet<>();
        BsonDocument find = command("find").append("filter", Fields.of("_id", Fields.of("$in", ids)));
        group.scan(name().db(), find, document -> held.add(ByteBuffer.wrap(document)));
        for (RawBsonDocument document : refused) {
            if (!held.contains(document.getByteBuffer().asNIO())) {
                throw new Refused(
                        planned.name() + " had a document with " + new BsonDocument("_id", document.get("_id")).toJson()
                                + " on each of two shards, and one shard cannot hold both; restore to as many shards as it had");
            }
        }
    }

    private BsonDocument command(String verb) {
        return Fields.of(verb, name().collection(), "collectionUUID", uuid);
    }

    private Name name() {
        return planned.staging(job.operation());
    }

    private CollectionAt source() {
        return planned.source();
    }
}
