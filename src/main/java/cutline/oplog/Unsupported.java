package cutline.oplog;

import cutline.base.Failure;
import cutline.base.Lossless;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** What no restore could bring back. A backup fails and names it, so that nobody finds out when it is needed. */
public final class Unsupported {
    /** Beside the server's and Cutline's own, those of mongorestore and of Percona's backup tool. */
    private static final Pattern ADMIN_BOOKKEEPING =
            Pattern.compile("system\\.(?!js$).*|cutline\\..*|temp(users|roles)|pbm[A-Z].*", Pattern.DOTALL);

    private static final Pattern CONFIG_FAMILIES = Pattern.compile(
            "(system|cache|shard|csrs)\\..*"
                    + "|(local|migration|tenantMigration|movePrimary|rangeDeletions|sampledQueries|maxKey|query|shard[A-Z]).*"
                    + "|.*_(coordinators?|critical_sections)",
            Pattern.DOTALL);

    /** With the families above, what the tested releases make in {@code config}, or older ones left there. */
    private static final Set<String> CONFIG_TABLES = Set.of(
            "actionlog",
            "agg_temp_collections",
            "analyzeShardKeySplitPoints",
            "changelog",
            "chunks",
            "clusterParameters",
            "collections",
            "databases",
            "dropPendingDBs",
            "external_validation_keys",
            "image_collection",
            "lockpings",
            "locks",
            "mongos",
            "placementHistory",
            "reshardingOperations",
            "settings",
            "shards",
            "tags",
            "transactions",
            "vectorClock",
            "version");

    private Unsupported() {}

    /** Throws {@link Failure} unless this result of {@code $listCatalog} is restorable, or is nobody's data. */
    public static void refuse(BsonDocument raw) {
        BsonDocument listed = RawDocument.of(raw).decode();
        String db = listed.getString("db").getValue();
        String name = listed.getString("name").getValue();
        if (!Lossless.isUtf8(db)) {
            throw refusal(
                    db + "." + name,
                    "its database's name is not valid UTF-8, so no driver can address it",
                    "Rename it");
        }
        if (isMisplaced(db, name)) {
            throw refusal(
                    db + "." + name,
                    "a restore cannot replace what is in the " + db + " database",
                    "Move it to another database");
        }
        if (CatalogEntry.isCollection(listed) && Namespaces.isBackedUp(db, name)) {
            refuse(CatalogEntry.fromListCatalog(raw));
        }
    }

    public static void refuse(CatalogEntry entry) {
        reason(entry).ifPresent(reason -> {
            throw refusal(
                    entry.namespace(), reason, hasReservedName(entry) ? "Rename it" : "Move it to another cluster");
        });
    }

    /** {@code sharded} is from {@code config.collections}, on a server that no longer takes such fields. */
    public static void refuseDollarSeries(BsonDocument sharded) {
        BsonDocument series = sharded.getDocument("timeseriesFields");
        if (Stream.of("timeField", "metaField")
                .anyMatch(field ->
                        series.isString(field) && Fields.text(series, field).startsWith("$"))) {
            throw refusal(
                    Fields.text(sharded, "_id"),
                    "its timeField or metaField starts with $, and this server would not shard it again",
                    "Copy it to a time series with other fields");
        }
    }

    /** Why the collection cannot be restored, if it cannot. */
    public static Optional<String> reason(CatalogEntry entry) {
        if (entry.options().containsKey("encryptedFields")) {
            return Optional.of("it uses Queryable Encryption");
        }
        if (CatalogEntry.lacksIdIndex(entry.options(), entry.indexes())) {
            return Optional.of("it has no _id index");
        }
        if (entry.isCapped() && !Fields.flag(entry.options(), "size", false)) {
            return Optional.of("it is capped and has no size, which no server would create again");
        }
        BsonDocument series = entry.options().getDocument("timeseries", new BsonDocument());
        if (series.containsKey("metaField") && Objects.equals(series.get("metaField"), series.get("timeField"))) {
            return Optional.of("its metaField is its timeField, and no server would build its index again");
        }
        return hasReservedName(entry) ? Optional.of("the server reserves its name") : Optional.empty();
    }

    private static boolean isMisplaced(String db, String name) {
        return switch (db) {
            case "admin" -> !ADMIN_BOOKKEEPING.matcher(name).matches();
            case "config" ->
                !CONFIG_TABLES.contains(name) && !CONFIG_FAMILIES.matcher(name).matches();
            default -> false;
        };
    }

    private static boolean hasReservedName(CatalogEntry entry) {
        boolean series = entry.name().startsWith(Namespaces.BUCKETS_PREFIX)
                && entry.options().containsKey("timeseries");
        return Namespaces.isUserCollection(entry.db(), entry.name())
                && entry.name().startsWith("system.")
                && !entry.name().equals("system.js")
                && !series;
    }

    private static Failure refusal(String namespace, String reason, String advice) {
        return new Failure(
                "cannot back up " + namespace + ": " + reason + ". " + advice + " or drop it, then back up again");
    }
}
