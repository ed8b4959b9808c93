package cutline.restore.files.member;

import com.google.common.collect.Range;
import cutline.bson.Fields;
import cutline.mongo.MemberOplog;
import cutline.mongo.Server;
import cutline.past.Name;
import java.time.Duration;
import org.bson.BsonDocument;

/** Tells clients' writes from those of the restore, the agents and the servers, which a member's counters lump together. */
final class ClientShare {
    /** A transaction, or a batch of inserts, goes by its first write. */
    private static final BsonDocument NAMESPACE = BsonDocument.parse(
            "{ns: {$ifNull: [{$cond: [{$eq: ['$op', 'c']}, {$first: '$o.applyOps.ns'}, null]}, '$ns']}}");

    private static final int ENTRIES = 64;

    private ClientShare() {}

    /** The share of the newest entries in the member's oplog that write to an application's collections. */
    static double ofWrites(Server member, Duration limit) {
        return MemberOplog.firstBatchOf(member, limit)
                .with("sort", Fields.of("$natural", -1), "limit", ENTRIES, "singleBatch", true, "projection", NAMESPACE)
                .remaining(Range.all(), Fields.of())
                .stream()
                .mapToInt(entry -> isOfClient(Fields.text(entry, "ns")) ? 1 : 0)
                .average()
                .orElse(0);
    }

    private static boolean isOfClient(String namespace) {
        return namespace.contains(".")
                && !namespace.endsWith(".$cmd")
                && Name.parse(namespace).ordinary();
    }
}
