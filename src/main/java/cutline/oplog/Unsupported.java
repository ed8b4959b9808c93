package cutline.oplog;

import cutline.base.Failure;
import cutline.base.Lossless;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.LargeValidators;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** What no restore could bring back. A backup fails and names it, so that nobody finds out when it is needed. */
public final class Unsupported {
    /** With those that only old servers set, as a catalog keeps them through upgrades. */
    private static final Set<String> KNOWN_OPTIONS = Set.of(
            "autoIndexId",
            "capped",
            "changeStreamPreAndPostImages",
            "clusteredIndex",
            "collation",
            "encryptedFields",
            "expireAfterSeconds",
            "flags",
            "idIndex",
            "indexOptionDefaults",
            "max",
            "recordIdsReplicated",
            "recordPreImages",
            "size",
            "storageEngine",
            "temp",
            "timeseries",
            "validationAction",
            "validationLevel",
            "validator",
            "$nExtents");

    private Unsupported() {}

    /** Throws {@link Failure} unless this result of {@code $listCatalog} is restorable, or is not backed up. */
    public static void refuse(BsonDocument raw, ExcludedNames excluded, LargeValidators.Tally validators) {
        BsonDocument listed = RawDocument.of(raw).decode();
        String db = listed.getString("db").getValue();
        String name = listed.getString("name").getValue();
        if (!Lossless.isUtf8(db)) {
            throw refusal(
                    db + "." + name,
                    "its database's name is not valid UTF-8, so no driver can address it",
                    "Rename it");
        }
        if (CatalogEntry.isCollection(listed) && Namespaces.isBackedUp(db, name)) {
            CatalogEntry entry = CatalogEntry.fromListCatalog(raw);
            refuse(entry, excluded);
            validators.add(entry);
        }
    }

    public static void refuse(CatalogEntry entry, ExcludedNames excluded) {
        reason(entry).filter(_ -> !excluded.contains(entry.namespace())).ifPresent(reason -> {
            throw refusal(
                    entry.namespace(),
                    reason,
                    hasReservedName(entry) ? "Rename it" : "Exclude it, move it to another cluster");
        });
    }

    /** For a server that is not being asked for raw buckets, and would give such a series' measurements in their place. */
    public static void refuseViewless(BsonDocument listed) {
        if (CatalogEntry.isCollection(listed) && Fields.text(listed, "type").equals("timeseries")) {
            throw new Failure("cannot back up the time series " + Fields.text(listed, "ns")
                    + ", as the agents' user may not run getCmdLineOpts; run 'cutline roles'");
        }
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
        return hasReservedName(entry) ? Optional.of("the server reserves its name") : unknownForm(entry);
    }

    /** Why even its stored documents might be wrong, if they might. {@code entry} is as the server gave it. */
    public static Optional<String> unknownForm(CatalogEntry entry) {
        return entry.options().keySet().stream()
                .filter(option -> !KNOWN_OPTIONS.contains(option))
                .findFirst()
                .map(option -> "it has the option " + option + ", which this release of Cutline does not know");
    }

    private static boolean hasReservedName(CatalogEntry entry) {
        boolean series = entry.name().startsWith(Namespaces.BUCKETS_PREFIX) && entry.isTimeSeries();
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
