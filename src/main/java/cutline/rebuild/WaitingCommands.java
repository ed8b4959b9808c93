package cutline.rebuild;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * The DDL commands of healthy groups that can simply go on once the lost shard is back. A coordinator repeats its phase until every
 * shard has answered. So a command is safe if no phase that it has finished left anything on the lost shard, and that holds for all
 * that were sent after the loss. The phases are those at which MongoDB 7.0, 8.0 and 8.3 were seen to wait.
 */
final class WaitingCommands {
    /** Each shard's part in these can be done twice, or late. */
    private static final Set<String> IN_ANY_PHASE = Set.of("dropCollection", "dropDatabase", "setAllowMigrations");

    private static final SetMultimap<String, String> FIRST_CONTACT = ImmutableSetMultimap.<String, String>builder()
            .putAll("collMod", "FreezeMigrations")
            .putAll("createCollection", "commit", "enterCriticalSection")
            .putAll("createDatabase", "enterCriticalSectionOnPrimary")
            .putAll("refineCollectionShardKey", "RefineCollectionShardKey", "RemoteIndexValidation")
            .build();

    private WaitingCommands() {}

    /** {@code coordinator} is a row of {@link cutline.oplog.Namespaces#DDL_COORDINATORS}. */
    static boolean mayGoOn(BsonDocument coordinator, String lost) {
        String kind = HealthyGroups.kindOf(coordinator);
        String phase = coordinator.getString("phase", new BsonString("")).getValue();
        if (kind.equals("movePrimary")) {
            // All that is left is to drop what the recipient has cloned.
            return phase.equals("clone") && coordinator.containsKey("abortReason");
        }
        // The shard that has the collection's documents was blocked and examined in an earlier phase.
        boolean hasAskedIt = new BsonString(lost).equals(coordinator.get("originalDataShard"));
        return IN_ANY_PHASE.contains(kind) || (FIRST_CONTACT.containsEntry(kind, phase) && !hasAskedIt);
    }

    /** Whether {@code section}, a row of {@code config.collection_critical_sections}, is that command's. */
    static boolean holds(BsonDocument coordinator, BsonDocument section) {
        BsonDocument reason = section.getDocument("reason", new BsonDocument());
        return new BsonString(HealthyGroups.kindOf(coordinator)).equals(reason.get("command"))
                && coordinator.getDocument("_id").getString("namespace").equals(reason.get("ns"));
    }
}
