package cutline.mongo;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.oplog.PreparedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;

/** The transactions that have entries in a member's oplog, and no decision there yet. */
public final class OpenTransactions {
    private OpenTransactions() {}

    /** The time of the first entry of the oldest. */
    public static Optional<ClusterTime> oldestStart(Server member) {
        return rows(member, "{state: {$in: ['prepared', 'inProgress']}}").stream()
                .map(row -> timeOf(row, "startOpTime"))
                .reduce(ClusterTime::min);
    }

    public static Optional<ClusterTime> oldestPrepare(Server member) {
        return prepared(member).stream().map(PreparedTransaction::prepared).reduce(ClusterTime::min);
    }

    public static List<PreparedTransaction> prepared(Server member) {
        return rows(member, "{state: 'prepared'}").stream()
                .map(row -> new PreparedTransaction(
                        row.getDocument("_id"), row.getNumber("txnNum").longValue(), timeOf(row, "lastWriteOpTime")))
                .toList();
    }

    private static List<BsonDocument> rows(Server member, String filter) {
        List<BsonDocument> rows = new ArrayList<>();
        BsonDocument find = BsonDocument.parse("{find: 'transactions'}").append("filter", BsonDocument.parse(filter));
        try (RawCursor cursor = member.open(Server.CONFIG, find)) {
            cursor.forEach(row -> rows.add(RawDocument.of(row).decode()));
        }
        return rows;
    }

    private static ClusterTime timeOf(BsonDocument row, String opTime) {
        return ClusterTime.of(row.getDocument(opTime).getTimestamp("ts"));
    }
}
