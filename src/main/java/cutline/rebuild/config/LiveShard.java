package cutline.rebuild.config;

import com.google.common.collect.Range;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.mongo.Endpoint;
import cutline.mongo.MemberOplog;
import cutline.mongo.Seeds;
import cutline.mongo.Server;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.rebuild.HealthyGroups;
import cutline.rebuild.Rebuilds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonObjectId;
import org.bson.BsonRegularExpression;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;

/** A shard's primary, while the config group is away. Every read names its level, as the default is the config group's to give. */
record LiveShard(String name, Endpoint primary) {
    private static final BsonDocument LOCAL = Fields.of("level", "local");
    private static final String MIGRATIONS = "config.migrationCoordinators";
    private static final String ARRIVALS = "config.migrationRecipients";
    private static final String WRITE_BLOCK = "user_writes_critical_sections";
    private static final int READS_AT_ONCE = 4;

    /** What each route of a restore does on a shard before it changes live data. */
    private static final BsonDocument RESTORING = Fields.of(
            "$or",
            List.of(
                    Fields.of("ns", "config." + WRITE_BLOCK),
                    Fields.of("o.applyOps.ns", "admin.cutline.fence"),
                    Fields.of("op", "c", "o.create", containing(Namespaces.TRIPWIRE_PREFIX)),
                    Fields.of("op", "c", "o.renameCollection", containing(Namespaces.STAGING_PREFIX))));

    /** The row of {@code admin.system.version} with that id. */
    Optional<BsonDocument> versionRow(String id) {
        return find(Server.ADMIN, "system.version", Fields.of("filter", Fields.of("_id", id))).stream()
                .findAny();
    }

    /** It keeps this up to date. */
    Optional<Seeds> configSeeds() {
        return versionRow("shardIdentity").map(row -> Seeds.parse(Fields.text(row, "configsvrConnectionString")));
    }

    /** The shards of which it has heard, the config group included. */
    Set<String> knownShards() {
        return primary.run(Server.ADMIN, Server.command("getShardMap"))
                .getDocument("map")
                .keySet();
    }

    /** The id of the key with which it signs times for this login. Empty with no login, or one that may do anything. */
    Optional<BsonInt64> signingKey() {
        return Optional.of(primary.run(Server.ADMIN, Server.command("hello"))
                        .getDocument("$clusterTime")
                        .getDocument("signature")
                        .getInt64("keyId"))
                .filter(id -> id.getValue() != 0);
    }

    /** The latest time of the config group's that has reached it, from anywhere. */
    ClusterTime configTime() {
        return ClusterTime.of(primary.run(Server.ADMIN, Server.command("serverStatus"))
                .getDocument("sharding")
                .getDocument("lastSeenConfigServerOpTime")
                .getTimestamp("ts"));
    }

    List<BsonDocument> table(String table) {
        return find(Server.CONFIG, table, new BsonDocument());
    }

    /** {@code lostAfter} is the last entry of the config group's stored log. */
    Witness witness(ClusterTime lostAfter) {
        if (!table(WRITE_BLOCK).isEmpty() || !logged(lostAfter, RESTORING).isEmpty()) {
            throw Rebuilds.beyondRebuild("a restore or a write block was under way on " + name);
        }
        for (String role : List.of("donor", "recipient")) {
            for (BsonDocument resharding : table("localReshardingOperations." + role)) {
                throw Rebuilds.beyondRebuild(Fields.text(resharding, "ns") + " was being resharded or moved");
            }
        }

        List<BsonDocument> entries = logged(
                lostAfter,
                Fields.of(
                        "$or",
                        List.of(
                                Fields.of(
                                        "ns",
                                        Fields.of("$in", List.of(Namespaces.DDL_COORDINATORS, MIGRATIONS, ARRIVALS))),
                                Fields.of("op", "c", "ui", Fields.of("$exists", true), "o.create", containing("")))));
        Set<UUID> created = new HashSet<>();
        entries.stream()
                .filter(entry -> Fields.text(entry, "op").equals("c"))
                .forEach(entry -> created.add(entry.getBinary("ui").asUuid()));
        Set<UUID> released = writesTo(ARRIVALS, entries).stream()
                .filter(entry -> Fields.text(entry, "op").equals("d"))
                .map(entry -> idIn(entry).asBinary().asUuid())
                .collect(Collectors.toSet());
        Map<Boolean, List<BsonDocument>> caches = table("cache.collections").stream()
                .collect(Collectors.partitioningBy(row -> Fields.flag(row, "refreshing", false)));
        return new Witness(
                name,
                collections(),
                created,
                databases(),
                cached(caches.getOrDefault(false, List.of())),
                commands(writesTo(Namespaces.DDL_COORDINATORS, entries)),
                migrations(writesTo(MIGRATIONS, entries), lostAfter),
                released,
                caches.getOrDefault(true, List.of()).stream()
                        .map(row -> row.getBinary("uuid").asUuid())
                        .collect(Collectors.toSet()));
    }

    private Map<UUID, String> collections() {
        Map<UUID, String> found = new HashMap<>();
        for (BsonValue database : primary.run(Server.ADMIN, Fields.of("listDatabases", 1, "nameOnly", true))
                .getArray("databases")) {
            String db = Fields.text(database.asDocument(), "name");
            for (BsonDocument listed : primary.all(db, Server.command("listCollections"))) {
                BsonDocument info = listed.getDocument("info");
                String namespace = db + "." + Fields.text(listed, "name");
                if (info.isBinary("uuid")
                        && (Namespaces.isUserDatabase(db) || namespace.equals(RoutingMend.SESSIONS))) {
                    found.put(info.getBinary("uuid").asUuid(), namespace);
                }
            }
        }
        return found;
    }

    private List<BsonDocument> databases() {
        return Stream.concat(table("cache.databases").stream(), table("shard.catalog.databases").stream())
                .filter(row -> row.isDocument("version") && Namespaces.isUserDatabase(Fields.text(row, "_id")))
                .map(row -> only(row, List.of("_id", "primary", "partitioned", "version")))
                .toList();
    }

    private List<CollectionRouting> cached(List<BsonDocument> whole) {
        return Parallel.flatMap(READS_AT_ONCE, whole, row -> {
                    BsonDocument entry = only(row, CollectionRouting.CACHED_FIELDS);
                    BsonTimestamp generation = row.getTimestamp("timestamp");
                    entry.put("lastmodEpoch", row.getObjectId("epoch"));
                    entry.put(
                            "lastmod",
                            new BsonDateTime(
                                    ClusterTime.of(generation).instant().toEpochMilli()));
                    entry.put("noBalance", BsonBoolean.FALSE);
                    String chunks = "cache.chunks." + Fields.text(row, "_id");
                    return find(Server.CONFIG, chunks, Fields.of("sort", Fields.of("lastmod", -1), "limit", 1)).stream()
                            .map(newest -> new CollectionRouting(
                                    entry,
                                    newest.getTimestamp("lastmod"),
                                    () -> chunksIn(chunks, entry.getBinary("uuid"))))
                            .toList();
                })
                .toList();
    }

    /** A cache has each chunk under its lower bound. */
    private List<BsonDocument> chunksIn(String table, BsonValue uuid) {
        List<BsonDocument> chunks = new ArrayList<>();
        primary.scan(Server.CONFIG, Fields.of("find", table, "readConcern", LOCAL), bytes -> {
            BsonDocument cached = RawDocument.of(bytes).decode();
            BsonDocument chunk = Fields.of("_id", new BsonObjectId(), "uuid", uuid, "min", cached.getDocument("_id"));
            cached.remove("_id");
            chunk.putAll(cached);
            chunks.add(RoutingTables.compact(chunk));
        });
        return chunks;
    }

    /** Several in a row may have one id. */
    private List<Witness.Command> commands(List<BsonDocument> entries) {
        List<Witness.Command> commands = new ArrayList<>();
        Map<BsonValue, BsonDocument> firstEntries = new HashMap<>();
        for (BsonDocument entry : entries) {
            BsonValue id = idIn(entry);
            BsonDocument first = firstEntries.computeIfAbsent(id, _ -> entry);
            if (Fields.text(entry, "op").equals("d")) {
                firstEntries.remove(id);
                commands.add(command(first.getDocument("o").append("_id", id), timeOf(first), true));
            }
        }
        // One that has ended since the oplog was read failed, as it had no config group.
        table(Name.parse(Namespaces.DDL_COORDINATORS).collection())
                .forEach(row -> commands.add(command(row, ClusterTime.MAX, false)));
        return commands;
    }

    private static Witness.Command command(BsonDocument row, ClusterTime time, boolean hasEnded) {
        return new Witness.Command(
                HealthyGroups.kindOf(row), Fields.text(row.getDocument("_id"), "namespace"), row, time, hasEnded);
    }

    private List<Witness.Migration> migrations(List<BsonDocument> entries, ClusterTime lostAfter) {
        Map<BsonValue, Optional<BsonDocument>> inserts = new LinkedHashMap<>();
        Map<BsonValue, String> decisions = new HashMap<>();
        for (BsonDocument entry : entries) {
            BsonValue id = idIn(entry);
            inserts.computeIfAbsent(
                    id, _ -> Fields.text(entry, "op").equals("i") ? Optional.of(entry) : insertBefore(lostAfter, id));
            decisionIn(entry.getDocument("o")).ifPresent(decision -> decisions.put(id, decision));
        }

        List<Witness.Migration> migrations = new ArrayList<>();
        inserts.forEach((id, found) -> {
            String decision = decisions.getOrDefault(id, "");
            // One that was decided before the log's end may wait for days for its orphans to go.
            if (decision.equals("aborted") || (found.isEmpty() && decision.isEmpty())) {
                return;
            }
            BsonDocument insert = found.orElseThrow(this::oplogIsTooShort);
            BsonDocument row = insert.getDocument("o");
            migrations.add(new Witness.Migration(
                    id.asBinary().asUuid(),
                    row.getBinary("collectionUuid").asUuid(),
                    row.getDocument("range").getDocument("min"),
                    row.getDocument("range").getDocument("max"),
                    Fields.text(row, "recipientShardId"),
                    timeOf(insert),
                    !decision.isEmpty()));
        });
        return migrations;
    }

    private static Optional<String> decisionIn(BsonDocument change) {
        BsonDocument diff = change.getDocument("diff", new BsonDocument());
        return Stream.of(change, diff.getDocument("i", change), diff.getDocument("u", change))
                .filter(fields -> fields.isString("decision"))
                .map(fields -> Fields.text(fields, "decision"))
                .findFirst();
    }

    private Optional<BsonDocument> insertBefore(ClusterTime time, BsonValue id) {
        return oplog()
                .with("sort", Fields.of("$natural", -1), "limit", 1)
                .remaining(Range.atMost(time), Fields.of("op", "i", "ns", MIGRATIONS, "o._id", id))
                .stream()
                .findAny();
    }

    private List<BsonDocument> logged(ClusterTime after, BsonDocument match) {
        List<BsonDocument> entries = new ArrayList<>();
        if (!oplog().search(
                        Range.greaterThan(after),
                        match,
                        List.of(),
                        entry -> entries.add(RawDocument.of(entry).decode()))) {
            throw oplogIsTooShort();
        }
        return entries;
    }

    private RuntimeException oplogIsTooShort() {
        return Rebuilds.beyondRebuild("the oplog of " + name + " has dropped what it did in the lost seconds");
    }

    private MemberOplog oplog() {
        return MemberOplog.of(primary).with("readConcern", LOCAL);
    }

    private List<BsonDocument> find(String db, String table, BsonDocument options) {
        BsonDocument command = Fields.of("find", table, "readConcern", LOCAL);
        command.putAll(options);
        return primary.all(db, command);
    }

    private static List<BsonDocument> writesTo(String namespace, List<BsonDocument> entries) {
        return entries.stream()
                .filter(entry -> Fields.text(entry, "ns").equals(namespace))
                .toList();
    }

    private static BsonValue idIn(BsonDocument entry) {
        return Objects.requireNonNull(entry.getDocument(Fields.text(entry, "op").equals("u") ? "o2" : "o")
                .get("_id"));
    }

    private static ClusterTime timeOf(BsonDocument entry) {
        return ClusterTime.of(entry.getTimestamp("ts"));
    }

    private static BsonDocument only(BsonDocument row, List<String> fields) {
        BsonDocument kept = new BsonDocument();
        fields.stream().filter(row::containsKey).forEach(field -> kept.put(field, row.get(field)));
        return kept;
    }

    private static BsonRegularExpression containing(String text) {
        return new BsonRegularExpression(Pattern.quote(text));
    }
}
