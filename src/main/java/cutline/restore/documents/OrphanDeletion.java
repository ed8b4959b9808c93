package cutline.restore.documents;

import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.mongo.Endpoint;
import cutline.mongo.MajorityCommit;
import cutline.mongo.Server;
import cutline.mongo.ShardVersion;
import cutline.past.Name;
import java.util.Arrays;
import java.util.List;
import org.bson.BsonDocument;

/**
 * Deletes single orphans ahead of MongoDB, which keeps them for 15 minutes. A shard's {@code _id} index holds them too, so a document
 * cannot return to a shard that has its orphan. A query from before the range moved may then miss the document, as it may miss any
 * whose shard key changes.
 *
 * @param tracked the collection's document in {@code config.collections}
 */
public record OrphanDeletion(BsonDocument tracked) {
    /**
     * False if the shard has nothing with the id that it is going to delete anyway. A range that is moving in looks just like
     * orphans, and may begin to at any time. So the copy is read before the proof and deleted after it, in one transaction.
     *
     * @param version the shard's {@link ShardVersion}
     */
    public boolean attempt(Endpoint primary, BsonDocument version, byte[] id) {
        String db = name().db();
        BsonDocument filter = Fields.of("_id", Ids.among(List.of(id)));
        BsonDocument find = command("find", "filter", filter);
        BsonDocument findOwned = command("find", "filter", filter);
        findOwned.putAll(version);
        return primary.server().inSession(session -> {
            Endpoint.startTransaction(session);
            // It also makes the shard load its ranges. Only then does it keep the delete out of change streams.
            if (!primary.firstBatchIn(session, db, findOwned).isEmpty()) {
                return false;
            }
            List<BsonDocument> copies = primary.firstBatchIn(session, db, find);
            if (copies.isEmpty() || !isDueForDeletion(primary, copies.getFirst())) {
                return false;
            }
            BsonDocument delete = command("delete", "deletes", List.of(Fields.of("q", filter, "limit", 1)));
            int deleted = primary.writeIn(session, db, primary.bypassing(delete));
            MajorityCommit.commit(primary, session);
            return deleted > 0;
        });
    }

    /** A range's deletion is pending until its move is decided, and no move into the range starts until the deletion is done. */
    private boolean isDueForDeletion(Endpoint primary, BsonDocument copy) {
        byte[] key = ShardKey.of(tracked.getDocument("key"))
                .ofDocument(RawDocument.of(copy).copy());
        BsonDocument ofCollection = Fields.of("collectionUuid", tracked.getBinary("uuid"));
        List<BsonDocument> deletions = primary.find(Server.CONFIG, "rangeDeletions", ofCollection).stream()
                .filter(deletion -> holds(deletion.getDocument("range"), key))
                .toList();
        return !deletions.isEmpty()
                && deletions.stream().noneMatch(deletion -> Fields.flag(deletion, "pending", false));
    }

    private BsonDocument command(String verb, String field, Object value) {
        return Fields.of(verb, name().collection(), "collectionUUID", tracked.getBinary("uuid"), field, value);
    }

    private Name name() {
        return Name.parse(Fields.text(tracked, "_id"));
    }

    private static boolean holds(BsonDocument range, byte[] key) {
        return Arrays.compareUnsigned(ShardKey.ofBound(range.getDocument("min")), key) <= 0
                && Arrays.compareUnsigned(key, ShardKey.ofBound(range.getDocument("max"))) < 0;
    }
}
