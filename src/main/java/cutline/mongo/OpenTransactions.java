package cutline.mongo;

import cutline.base.ClusterTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** The transactions that have entries in a member's oplog, and no decision there yet. */
public final class OpenTransactions {
    private OpenTransactions() {}

    /** The time of the first entry of the oldest. */
    public static Optional<ClusterTime> oldestStart(Server member) {
        return oldest(member, "{state: {$in: ['prepared', 'inProgress']}}", "startOpTime");
    }

    public static Optional<ClusterTime> oldestPrepare(Server member) {
        return oldest(member, "{state: 'prepared'}", "lastWriteOpTime");
    }

    private static Optional<ClusterTime> oldest(Server member, String filter, String opTime) {
        List<ClusterTime> times = new ArrayList<>();
        BsonDocument find = BsonDocument.parse("{find: 'transactions'}").append("filter", BsonDocument.parse(filter));
        try (RawCursor cursor = member.open(Server.CONFIG, find)) {
            cursor.forEach(transaction -> times.add(ClusterTime.of(
                    new RawBsonDocument(transaction).getDocument(opTime).getTimestamp("ts"))));
        }
        return times.stream().reduce(ClusterTime::min);
    }
}
