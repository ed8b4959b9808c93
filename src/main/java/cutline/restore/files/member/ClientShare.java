package cutline.restore.files.member;

import cutline.bson.Fields;
import cutline.mongo.OplogSince;
import cutline.mongo.Server;
import cutline.past.Name;
import java.time.Duration;
import org.bson.BsonDocument;

/** Tells clients' writes from those of the restore, the agents and the servers, which a member's counters lump together. */
final class ClientShare {
    /** A transaction, or a batch of inserts, goes by its first write. */
    private static final String NEWEST_ENTRIES = """
            {find: 'oplog.rs', sort: {$natural: -1}, limit: 64, singleBatch: true,
             projection: {ns: {$ifNull: [{$cond: [{$eq: ['$op', 'c']}, {$first: '$o.applyOps.ns'}, null]}, '$ns']}}}""";

    private ClientShare() {}

    /** The share of the newest entries in the member's oplog that write to an application's collections. */
    static double ofWrites(Server member, Duration limit) {
        return member
                .run(OplogSince.LOCAL, BsonDocument.parse(NEWEST_ENTRIES), limit)
                .getDocument("cursor")
                .getArray("firstBatch")
                .stream()
                .mapToInt(entry -> isOfClient(Fields.text(entry.asDocument(), "ns")) ? 1 : 0)
                .average()
                .orElse(0);
    }

    private static boolean isOfClient(String namespace) {
        return namespace.contains(".")
                && !namespace.endsWith(".$cmd")
                && Name.parse(namespace).ordinary();
    }
}
