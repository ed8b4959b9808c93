package cutline.standby.mirror;

import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.restore.fence.FencedTransactions;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;

/** Where a shard's holder leaves rows for its successors. Each write is at majority, and behind the fence. */
record MirrorTable(Endpoint primary, FencedTransactions transactions) {
    private static final String NAME = "cutline.mirror";

    static MirrorTable open(Endpoint primary, FencedTransactions transactions) {
        Rejected.unless(() -> primary.configure(Server.ADMIN, Fields.of("create", NAME)), ErrorCodes.NAMESPACE_EXISTS);
        return new MirrorTable(primary, transactions);
    }

    List<BsonDocument> find(BsonDocument filter) {
        return primary.find(Server.ADMIN, NAME, filter);
    }

    List<BsonDocument> having(String field) {
        return find(Fields.of(field, Fields.of("$exists", true)));
    }

    void put(String id, BsonDocument row) {
        putAll(Map.of(id, row));
    }

    void putAll(Map<String, BsonDocument> rows) {
        List<BsonDocument> updates = rows.entrySet().stream()
                .map(row -> Fields.of("q", Fields.of("_id", row.getKey()), "u", row.getValue(), "upsert", true))
                .toList();
        if (!updates.isEmpty()) {
            transactions.commit(write -> write.send(Server.ADMIN, Fields.of("update", NAME, "updates", updates)));
        }
    }

    void remove(String id) {
        BsonDocument delete = Fields.of("q", Fields.of("_id", id), "limit", 1);
        transactions.commit(write -> write.send(Server.ADMIN, Fields.of("delete", NAME, "deletes", List.of(delete))));
    }
}
