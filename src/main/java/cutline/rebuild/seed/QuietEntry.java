package cutline.rebuild.seed;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.rebuild.StrandedTransactions;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonDocument;

/**
 * Finds an oplog entry at which a member can begin with no earlier one. No transaction may be prepared then, as its commit would
 * find nothing to commit. Nor may it lie among the entries of one transaction, which always follow each other.
 */
final class QuietEntry {
    /** What {@link #among} needs of each entry. */
    static final BsonDocument FIELDS = BsonDocument.parse("""
            {$project: {ts: 1, op: 1, ns: 1, lsid: 1, txnNumber: 1, 'o.prepare': 1, 'o.commitTransaction': 1,
                'o.abortTransaction': 1, 'o.applyOps': {op: 1, ns: 1}}}""");

    private QuietEntry() {}

    /**
     * The latest such entry. There is none if the server's own tables were defined otherwise at any two of them.
     *
     * @param entries a whole stretch of the oplog, in order
     * @param prepared the ids of the transactions that were found prepared at some moment of that stretch
     */
    static Optional<ClusterTime> among(List<BsonDocument> entries, Set<Long> prepared) {
        if (entries.stream().anyMatch(QuietEntry::definesOwnTable)) {
            return Optional.empty();
        }
        Set<Long> open = new HashSet<>(prepared);
        entries.stream().filter(QuietEntry::decides).forEach(entry -> open.add(StrandedTransactions.idOf(entry)));
        entries.stream().filter(QuietEntry::prepares).forEach(entry -> open.remove(StrandedTransactions.idOf(entry)));

        Optional<ClusterTime> latest = Optional.empty();
        for (BsonDocument entry : entries) {
            if (prepares(entry)) {
                open.add(StrandedTransactions.idOf(entry));
            } else if (decides(entry)) {
                open.remove(StrandedTransactions.idOf(entry));
            } else if (open.isEmpty() && !isCommand(entry)) {
                latest = Optional.of(ClusterTime.of(entry.getTimestamp("ts")));
            }
        }
        return latest;
    }

    private static boolean definesOwnTable(BsonDocument entry) {
        if (!isCommand(entry) || decides(entry)) {
            return false;
        }
        return body(entry).isArray("applyOps")
                ? body(entry).getArray("applyOps").stream().anyMatch(inner -> definesOwnTable(inner.asDocument()))
                : Set.of("admin.$cmd", "config.$cmd").contains(Fields.text(entry, "ns"));
    }

    private static boolean prepares(BsonDocument entry) {
        return isCommand(entry) && body(entry).containsKey("prepare");
    }

    private static boolean decides(BsonDocument entry) {
        return isCommand(entry)
                && (body(entry).containsKey("commitTransaction") || body(entry).containsKey("abortTransaction"));
    }

    private static boolean isCommand(BsonDocument entry) {
        return Fields.text(entry, "op").equals("c");
    }

    private static BsonDocument body(BsonDocument entry) {
        return entry.getDocument("o", new BsonDocument());
    }
}
