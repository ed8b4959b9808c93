package cutline.oplog;

import java.util.Set;
import java.util.regex.Pattern;

/** Tells a user's collection that no restore brings back from the server's own, so that a backup can name it. */
public final class LeftOut {
    /** Beside the server's and Cutline's own, those of mongorestore and of Percona's backup tool. */
    private static final Pattern ADMIN_BOOKKEEPING = Pattern.compile(
            "system\\.(?!js$).*|cutline\\..*|temp(users|roles)"
                    + "|pbm(Agents|Backups|Cmd|Config|Lock|LockOp|Log|OpLog|PITR|PITRChunks|PITRState|RRoles|RUsers|Restores)"
                    + "(\\.old)?",
            Pattern.DOTALL);

    /** The server makes one of each for a collection or an operation. */
    private static final Pattern CONFIG_FAMILIES = Pattern.compile(
            "(system|cache\\.chunks|localResharding(Operations|OplogBuffer|ConflictStash|ResumeData))\\..*",
            Pattern.DOTALL);

    /** What the tested releases make in {@code config}, or older ones left there. One that is missing here is only named. */
    private static final Set<String> CONFIG_TABLES = Set.of(
            "actionlog",
            "agg_temp_collections",
            "analyzeShardKeySplitPoints",
            "cache.collections",
            "cache.databases",
            "change_stream_coordinator",
            "changelog",
            "chunks",
            "clusterParameters",
            "collection_critical_sections",
            "collections",
            "compact_structured_encryption_coordinator",
            "csrs.indexes",
            "databases",
            "dropPendingDBs",
            "external_validation_keys",
            "image_collection",
            "localMigrationBlockingOperations.multiUpdateCoordinators",
            "localRenameParticipants",
            "lockpings",
            "locks",
            "migrationCoordinators",
            "migrationRecipients",
            "migrations",
            "mongos",
            "placementHistory",
            "queryAnalyzers",
            "queryShapeRepresentativeQueries",
            "rangeDeletions",
            "rangeDeletionsForRename",
            "reshardingOperations",
            "sampledQueries",
            "sampledQueriesDiff",
            "settings",
            "shard.catalog.chunks",
            "shard.catalog.collections",
            "shard.catalog.databases",
            "shard.collections",
            "shard.indexes",
            "shardMergeRecipients",
            "shardRemovalLog",
            "shardSplitDonors",
            "sharding_configsvr_coordinators",
            "shards",
            "tags",
            "tenantMigrationDonors",
            "tenantMigrationRecipients",
            "transaction_coordinators",
            "transactions",
            "user_writes_critical_sections",
            "vectorClock",
            "version");

    private LeftOut() {}

    public static boolean mayBeAUsers(String db, String collection) {
        return switch (db) {
            case "local" -> false;
            case "admin" -> !ADMIN_BOOKKEEPING.matcher(collection).matches();
            case "config" ->
                !CONFIG_TABLES.contains(collection)
                        && !CONFIG_FAMILIES.matcher(collection).matches();
            default -> Namespaces.isProbablyTemporary(collection);
        };
    }
}
