package cutline.restore.audit;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.mongo.OplogSince;
import cutline.restore.fence.Hosts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * Finds a client's change to a user or a role, which no block stops, that a restore of accounts has overwritten. The oplog does not
 * say who made one. But the restore writes each account once, or repeats that same write.
 */
public record AccountChanges(Hosts hosts) {
    private static final List<String> TABLES = List.of("admin.system.users", "admin.system.roles");

    private record Account(String table, BsonValue id) {}

    private record Change(ClusterTime time, BsonDocument body) {}

    /** Ask once the restore has made its last change. */
    public Optional<String> firstOverwritten(ClusterTime since) {
        BsonDocument kind =
                Fields.of("op", Fields.of("$in", ClientWrites.OF_DOCUMENTS), "ns", Fields.of("$in", TABLES));
        OplogSince oplog = new OplogSince(hosts, hosts.leadingPrimary(), since);
        OplogSince.Found found = oplog.search(ClientWrites.entriesWith(kind), new BsonDocument(), 0);
        if (!found.whole()) {
            return Optional.of(OplogWrites.doubt(oplog));
        }
        Map<Account, Change> latest = new HashMap<>();
        for (BsonDocument logged : found.entries()) {
            for (BsonDocument write : ClientWrites.within(logged)
                    .filter(each -> TABLES.contains(Fields.text(each, "ns")))
                    .toList()) {
                Change change = new Change(OplogSince.timeOf(logged), write.getDocument("o"));
                Change earlier =
                        latest.put(new Account(Fields.text(write, "ns"), DefinitionChange.idOf(write)), change);
                if (earlier != null && !earlier.body().equals(change.body())) {
                    return Optional.of("a change to a user or a role at " + earlier.time());
                }
            }
        }
        return Optional.empty();
    }
}
