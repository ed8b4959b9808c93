package cutline.restore.schema;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.MajorityCommit;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * The config group's part in renaming many sharded collections together. One transaction gives their entries in {@code
 * config.collections} the new names, which decides those renames. Until the shards have followed, each entry says so and
 * forbids migrations. So anyone can finish the work from the entries alone. See journal/renames-together.md.
 */
public record RoutingEntries(Hosts hosts) {
    private static final String COLLECTIONS = "collections";
    private static final String CHUNKS = "chunks";
    private static final String UNFINISHED = "cutlineRename";
    private static final String UNDECIDED = "cutlineUndecided";
    private static final String REPLACED_BY = "cutlineReplacedBy";
    private static final String ALLOW_MIGRATIONS = "allowMigrations";
    private static final BsonDocument PRESENT = Fields.of("$exists", true);
    private static final int IN_A_TRANSACTION = 125;
    private static final int TRANSACTIONS_AT_ONCE = 4;

    /** @param outgoing what has the name {@code to}; null if nothing has */
    public record Rename(
            Name from, UUID incoming, Name to, @Nullable UUID outgoing) {}

    /** A rename that some shard may have yet to follow. {@code entry} is the new one. */
    public record Decided(Rename rename, BsonDocument entry) {}

    /** No migration begins or commits from now on in a collection that one of {@code renames} has yet to replace. */
    public void freezeOutgoing(List<Rename> renames) {
        inBatches(renames, some -> {
            inTransaction(session -> {
                Map<Name, BsonDocument> entries = readBothSides(session, some);
                Map<BsonDocument, BsonDocument> changes = new HashMap<>();
                for (Rename rename : due(some, entries)) {
                    BsonDocument outgoing = entries.get(rename.to());
                    if (outgoing != null && Fields.flag(outgoing, ALLOW_MIGRATIONS, true)) {
                        changes.put(
                                outgoing,
                                Fields.of("$set", Fields.of(ALLOW_MIGRATIONS, false, REPLACED_BY, rename.from())));
                    }
                }
                changeWithVersion(session, changes);
                hosts.fence().check();
            });
        });
    }

    /** Takes {@link #freezeOutgoing} back, for the renames that will not happen as their staging names pass {@code staging}. */
    public void thawOutgoing(Predicate<Name> staging) {
        allowMigrations(
                hosts.config(COLLECTIONS, Fields.of(REPLACED_BY, PRESENT)).stream()
                        .filter(entry -> staging.test(Name.parse(Fields.text(entry, REPLACED_BY))))
                        .toList(),
                REPLACED_BY);
    }

    /** It passes over any whose collections are not the ones named, so a late call changes nothing. */
    public void decide(List<Rename> renames) {
        inBatches(renames, some -> {
            BsonDocument staged = Fields.of(
                    "_id", among(Lists.transform(some, Rename::from)),
                    "uuid", among(Lists.transform(some, Rename::incoming)));
            updateAll(staged, Fields.of("$set", Fields.of(UNDECIDED, true)));
            inTransaction(session -> decide(session, some));
        });
    }

    /**
     * Once it has returned, no replaced leader can {@link #decide} for the names that pass {@code staging}. One that has passed
     * its fence has written their entries, so this write fails until that transaction has ended.
     */
    public void closeUndecided(Predicate<Name> staging) {
        List<Name> names = byName(hosts.config(COLLECTIONS, Fields.of(UNDECIDED, PRESENT))).keySet().stream()
                .filter(staging)
                .toList();
        for (List<Name> some : Lists.partition(names, IN_A_TRANSACTION)) {
            updateAll(Fields.of("_id", among(some)), Fields.of("$unset", Fields.of(UNDECIDED, 1)));
        }
    }

    public List<Decided> unfinished() {
        return hosts.config(COLLECTIONS, Fields.of(UNFINISHED, PRESENT)).stream()
                .map(RoutingEntries::decided)
                .toList();
    }

    /** Once every shard has followed: removes the ranges of what was replaced, and allows migrations again. */
    public void finish(List<Decided> done) {
        List<UUID> replaced = done.stream()
                .flatMap(each -> Stream.ofNullable(each.rename().outgoing()))
                .toList();
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                Lists.partition(replaced, Math.max(1, Math.ceilDiv(replaced.size(), Hosts.SIDE_BY_SIDE))),
                some -> hosts.leadingPrimary()
                        .configure(Server.CONFIG, deleting(CHUNKS, Fields.of("uuid", among(some)))));
        allowMigrations(Lists.transform(done, Decided::entry), UNFINISHED);
    }

    /** For each of {@code collections}, the shards that own a range of it, each with the version of its newest. */
    public Map<UUID, Map<String, BsonTimestamp>> shardVersions(Collection<UUID> collections) {
        BsonDocument newest =
                BsonDocument.parse("{_id: {uuid: '$uuid', shard: '$shard'}, version: {$max: '$lastmod'}}");
        Map<UUID, Map<String, BsonTimestamp>> versions = new HashMap<>();
        for (BsonDocument found : groupRanges(collections, newest)) {
            BsonDocument id = found.getDocument("_id");
            versions.computeIfAbsent(id.getBinary("uuid").asUuid(), _ -> new HashMap<>())
                    .put(Fields.text(id, "shard"), found.getTimestamp("version"));
        }
        return versions;
    }

    public Map<UUID, Long> countRanges(Collection<UUID> collections) {
        Map<UUID, Long> counts = new HashMap<>();
        groupRanges(collections, BsonDocument.parse("{_id: '$uuid', count: {$sum: 1}}"))
                .forEach(found -> counts.put(
                        found.getBinary("_id").asUuid(),
                        found.getNumber("count").longValue()));
        return counts;
    }

    /** Of every collection that the config group lists. */
    public Map<Name, BsonDocument> all() {
        return byName(hosts.config(COLLECTIONS, new BsonDocument()));
    }

    /** Those that are listed, and the staging and the {@link MoveBars} that an unfinished rename needs. */
    public Set<Name> namesInUse() {
        Map<Name, BsonDocument> entries = all();
        Set<Name> names = new HashSet<>(entries.keySet());
        entries.values().stream()
                .filter(entry -> entry.containsKey(UNFINISHED))
                .map(entry -> decided(entry).rename().from())
                .forEach(staging -> names.addAll(List.of(staging, MoveBars.beside(staging))));
        return names;
    }

    public static UUID uuidOf(BsonDocument entry) {
        return entry.getBinary("uuid").asUuid();
    }

    public static boolean isOf(@Nullable BsonDocument entry, @Nullable UUID collection) {
        return entry != null && uuidOf(entry).equals(collection);
    }

    private void decide(ClientSession session, List<Rename> renames) {
        Endpoint config = hosts.leadingPrimary();
        ClusterTime now = config.awaitMajority();
        Map<Name, BsonDocument> entries = readBothSides(session, renames);
        List<Rename> due = due(renames, entries);
        if (due.isEmpty()) {
            return;
        }
        Map<UUID, Map<String, BsonTimestamp>> owners = shardVersions(Lists.transform(due, Rename::incoming));
        List<Name> leaving = new ArrayList<>();
        List<BsonDocument> renamed = new ArrayList<>();
        List<BsonDocument> placements = new ArrayList<>();
        for (Rename rename : due) {
            leaving.addAll(List.of(rename.from(), rename.to()));
            renamed.add(renamed(entries.getOrDefault(rename.from(), new BsonDocument()), rename, now));
            // A router may open a change stream only on the shards that this history names.
            placements.add(placement(rename.from(), rename.incoming(), now, List.of()));
            placements.add(placement(
                    rename.to(),
                    rename.incoming(),
                    now,
                    owners.getOrDefault(rename.incoming(), Map.of()).keySet()));
        }
        // An earlier restore's mark goes with its entry, and nothing else names the ranges that it has kept.
        List<UUID> superseded = due.stream()
                .flatMap(each -> Stream.ofNullable(entries.get(each.to())))
                .filter(entry -> entry.containsKey(UNFINISHED))
                .flatMap(entry -> Stream.ofNullable(decided(entry).rename().outgoing()))
                .toList();
        if (!superseded.isEmpty()) {
            config.writeIn(session, Server.CONFIG, deleting(CHUNKS, Fields.of("uuid", among(superseded))));
        }
        config.writeIn(session, Server.CONFIG, deleting(COLLECTIONS, Fields.of("_id", among(leaving))));
        config.writeIn(session, Server.CONFIG, Fields.of("insert", COLLECTIONS, "documents", renamed));
        config.writeIn(session, Server.CONFIG, Fields.of("insert", "placementHistory", "documents", placements));
        hosts.fence().check();
    }

    /** A new epoch and a later timestamp tell routers and shards that what they knew under this name is of another collection. */
    private static BsonDocument renamed(BsonDocument staged, Rename rename, ClusterTime now) {
        if (!Fields.flag(staged, ALLOW_MIGRATIONS, true)) {
            throw new MongoException("another command is working on " + rename.from());
        }
        BsonDocument unfinished = Fields.of("from", rename.from());
        if (rename.outgoing() != null) {
            unfinished.putAll(Fields.of("outgoing", rename.outgoing()));
        }
        BsonDocument entry = new BsonDocument();
        entry.putAll(staged);
        entry.remove(UNDECIDED);
        entry.putAll(Fields.of("_id", rename.to(), "lastmodEpoch", new BsonObjectId(), "timestamp", now.bson()));
        return entry.append("lastmod", new BsonDateTime(now.instant().toEpochMilli()))
                .append(ALLOW_MIGRATIONS, BsonBoolean.FALSE)
                .append(UNFINISHED, unfinished);
    }

    private static Decided decided(BsonDocument entry) {
        BsonDocument unfinished = entry.getDocument(UNFINISHED);
        return new Decided(
                new Rename(
                        Name.parse(Fields.text(unfinished, "from")),
                        uuidOf(entry),
                        Name.parse(Fields.text(entry, "_id")),
                        unfinished.containsKey("outgoing")
                                ? unfinished.getBinary("outgoing").asUuid()
                                : null),
                entry);
    }

    private static BsonDocument placement(Name name, UUID uuid, ClusterTime since, Collection<String> shards) {
        return Fields.of("nss", name, "uuid", uuid, "timestamp", since.bson(), "shards", shards);
    }

    /** For those of {@code entries} that still have the same {@code mark}. */
    private void allowMigrations(List<BsonDocument> entries, String mark) {
        BsonDocument allowing = Fields.of("$unset", Fields.of(mark, 1, ALLOW_MIGRATIONS, 1));
        inBatches(entries, some -> {
            Set<BsonValue> marks =
                    new HashSet<>(Lists.transform(some, entry -> Objects.requireNonNull(entry.get(mark))));
            BsonDocument named = Fields.of("_id", among(Lists.transform(some, entry -> Fields.text(entry, "_id"))));
            inTransaction(session -> changeWithVersion(
                    session,
                    read(session, named, some.size()).values().stream()
                            .filter(entry -> marks.contains(entry.get(mark)))
                            .collect(Collectors.toMap(entry -> entry, _ -> allowing))));
        });
    }

    /** The server insists that {@code allowMigrations} changes only with the collection's version, so its newest range gets a newer one. {@code changes} are by entry. */
    private void changeWithVersion(ClientSession session, Map<BsonDocument, BsonDocument> changes) {
        if (changes.isEmpty()) {
            return;
        }
        List<BsonDocument> newer = new ArrayList<>();
        shardVersions(Collections2.transform(changes.keySet(), RoutingEntries::uuidOf))
                .forEach((uuid, byShard) -> {
                    BsonTimestamp newest = Collections.max(byShard.values());
                    BsonDocument next = Fields.of("lastmod", new BsonTimestamp(newest.getTime(), newest.getInc() + 1));
                    newer.add(Fields.of("q", Fields.of("uuid", uuid, "lastmod", newest), "u", Fields.of("$set", next)));
                });
        List<BsonDocument> updates = new ArrayList<>();
        changes.forEach((entry, change) ->
                updates.add(Fields.of("q", Fields.of("_id", Fields.text(entry, "_id")), "u", change)));
        Endpoint config = hosts.leadingPrimary();
        config.writeIn(session, Server.CONFIG, Fields.of("update", COLLECTIONS, "updates", updates));
        if (config.writeIn(session, Server.CONFIG, Fields.of("update", CHUNKS, "updates", newer)) != changes.size()) {
            throw new MongoException("a range was split, merged or moved meanwhile");
        }
    }

    private Map<Name, BsonDocument> readBothSides(ClientSession session, List<Rename> renames) {
        List<Name> names = renames.stream()
                .flatMap(each -> Stream.of(each.from(), each.to()))
                .toList();
        return read(session, Fields.of("_id", among(names)), names.size());
    }

    private static List<Rename> due(List<Rename> renames, Map<Name, BsonDocument> entries) {
        return renames.stream()
                .filter(each -> isOf(entries.get(each.from()), each.incoming()))
                .filter(each -> !entries.containsKey(each.to()) || isOf(entries.get(each.to()), each.outgoing()))
                .toList();
    }

    private Map<Name, BsonDocument> read(ClientSession session, BsonDocument filter, int most) {
        BsonDocument find = Fields.of("find", COLLECTIONS, "filter", filter, "batchSize", most + 1);
        return byName(hosts.leadingPrimary().firstBatchIn(session, Server.CONFIG, find));
    }

    private List<BsonDocument> groupRanges(Collection<UUID> collections, BsonDocument grouping) {
        List<BsonDocument> pipeline =
                List.of(Fields.of("$match", Fields.of("uuid", among(collections))), Fields.of("$group", grouping));
        return hosts.leadingPrimary()
                .all(Server.CONFIG, Fields.of("aggregate", CHUNKS, "pipeline", pipeline, "cursor", Fields.of()));
    }

    private void updateAll(BsonDocument filter, BsonDocument change) {
        BsonDocument update = Fields.of(
                "update", COLLECTIONS, "updates", List.of(Fields.of("q", filter, "u", change, "multi", true)));
        inTransaction(session -> hosts.leadingPrimary().writeIn(session, Server.CONFIG, update));
    }

    /** The server takes one transaction's writes one by one, on one core. */
    private static <T> void inBatches(List<T> all, Consumer<List<T>> work) {
        Parallel.forEach(TRANSACTIONS_AT_ONCE, Lists.partition(all, IN_A_TRANSACTION), work);
    }

    private void inTransaction(Consumer<ClientSession> work) {
        Endpoint config = hosts.leadingPrimary();
        Endpoint.retrying(() -> config.server().inSession(session -> {
            Endpoint.startTransaction(session);
            work.accept(session);
            MajorityCommit.commit(config, session);
            return true;
        }));
    }

    private static Map<Name, BsonDocument> byName(List<BsonDocument> entries) {
        return Maps.uniqueIndex(entries, entry -> Name.parse(Fields.text(entry, "_id")));
    }

    private static BsonDocument deleting(String table, BsonDocument filter) {
        return Fields.of("delete", table, "deletes", List.of(Fields.of("q", filter, "limit", 0)));
    }

    private static BsonDocument among(Collection<?> values) {
        return Fields.of("$in", values);
    }
}
