package cutline.rebuild.config;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.oplog.Namespaces;
import cutline.past.ChunkTable;
import cutline.past.Name;
import cutline.rebuild.Rebuilds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonTimestamp;

/**
 * Brings the stored routing up to what the shards know. A shard stores a collection's routing before it serves a range that it
 * has gained, so the newest cache places every acknowledged write. That is then checked against what the shards hold, and
 * against the donors' own records. It does no I/O but to fetch a cache's chunks.
 */
final class RoutingMend {
    static final String SESSIONS = "config.system.sessions";

    /** A router may have seen a version that no shard has stored, and asks only for what is newer. */
    private static final int VERSIONS_SKIPPED = 1000;

    private final RoutingTables stored;
    private final List<Witness> shards;
    private final ClusterTime lostAfter;
    private final ClusterTime now;
    private final MissedCommands commands;
    private final ImmutableListMultimap<UUID, Witness.Migration> migrations;
    private final List<String> changes = new ArrayList<>();

    /** @param changes a sentence for each thing that differs from the store */
    record Mended(RoutingTables tables, List<String> changes) {}

    /** {@code now} is later than any time that the config group has used. */
    RoutingMend(RoutingTables stored, List<Witness> shards, ClusterTime lostAfter, ClusterTime now) {
        this.stored = stored;
        this.shards = shards;
        this.lostAfter = lostAfter;
        this.now = now;
        this.commands = new MissedCommands(
                shards.stream().flatMap(shard -> shard.commands().stream()).toList());
        this.migrations = Multimaps.index(
                shards.stream().flatMap(shard -> shard.migrations().stream()).toList(), Witness.Migration::collection);
    }

    /** @throws cutline.base.Refused if it cannot be shown to be right */
    Mended run() {
        commands.requireMendable(stored.collections().stream()
                .filter(routing -> routing.entry().containsKey("timeseriesFields"))
                .map(routing -> Name.parse(routing.namespace()).visible().toString())
                .collect(Collectors.toSet()));
        Map<String, BsonDocument> databases = databases();
        Map<UUID, CollectionRouting> collections = collections();
        requireAllPlaced(databases, collections);
        return new Mended(
                new RoutingTables(
                        List.copyOf(databases.values()), List.copyOf(collections.values()), tags(collections)),
                changes.stream().sorted().toList());
    }

    private Map<String, BsonDocument> databases() {
        Set<String> inUse = shards.stream()
                .flatMap(shard -> shard.collections().values().stream())
                .map(namespace -> Name.parse(namespace).db())
                .collect(Collectors.toSet());
        Set<String> grown = shards.stream()
                .flatMap(shard -> Maps.filterKeys(shard.collections(), shard.created()::contains).values().stream())
                .map(namespace -> Name.parse(namespace).db())
                .collect(Collectors.toSet());
        Map<String, BsonDocument> before = Maps.uniqueIndex(stored.databases(), row -> Fields.text(row, "_id"));
        Map<String, BsonDocument> newest = new TreeMap<>(before);
        for (Witness shard : shards) {
            for (BsonDocument seen : shard.databases()) {
                String db = Fields.text(seen, "_id");
                // A cache outlives its database.
                if (versionTime(seen).isAfter(lostAfter) || grown.contains(db)) {
                    newest.merge(db, seen, (a, b) -> versionTime(b).isAfter(versionTime(a)) ? b : a);
                }
            }
        }
        newest.entrySet()
                .removeIf(each -> !inUse.contains(each.getKey())
                        && commands.droppedDatabase(each.getKey(), versionTime(each.getValue())));

        Sets.difference(before.keySet(), newest.keySet())
                .forEach(db -> changes.add("The database " + db + " was dropped."));
        Maps.filterEntries(newest, each -> !each.getValue().equals(before.get(each.getKey())))
                .forEach((db, row) ->
                        changes.add("The database " + db + " was created on " + Fields.text(row, "primary") + "."));
        return newest;
    }

    private Map<UUID, CollectionRouting> collections() {
        Map<UUID, CollectionRouting> before = Maps.uniqueIndex(stored.collections(), CollectionRouting::uuid);
        Map<UUID, CollectionRouting> newest = new TreeMap<>(before);
        for (Witness shard : shards) {
            for (CollectionRouting seen : shard.cached()) {
                if (before.containsKey(seen.uuid())
                        || ClusterTime.of(seen.generation()).isAfter(lostAfter)
                        || commands.hasEndedOn(seen.namespace())) {
                    newest.merge(seen.uuid(), seen, (a, b) -> CollectionRouting.OLDEST_FIRST.compare(b, a) > 0 ? b : a);
                }
            }
        }

        Map<UUID, CollectionRouting> mended = new TreeMap<>();
        newest.forEach((uuid, routing) -> {
            Optional<CollectionRouting> earlier = Optional.ofNullable(before.get(uuid));
            Optional<String> name = nameOf(uuid);
            if (name.isPresent()) {
                mended.put(uuid, mend(routing, earlier, name.get()));
            } else if (earlier.isPresent()) {
                changes.add(earlier.get().namespace() + " was dropped.");
            }
        });
        return mended;
    }

    private Optional<String> nameOf(UUID collection) {
        List<String> names = shards.stream()
                .flatMap(shard -> Stream.ofNullable(shard.collections().get(collection)))
                .distinct()
                .toList();
        if (names.size() > 1) {
            throw Rebuilds.beyondRebuild("the shards have one collection under the names " + Units.some(names));
        }
        return names.stream().findAny();
    }

    private CollectionRouting mend(CollectionRouting newest, Optional<CollectionRouting> earlier, String name) {
        // Only the store has what the balancer was told of it.
        BsonDocument entry = earlier.orElse(newest).entry().clone();
        if (entry.containsKey("reshardingFields")
                || !entry.getDocument("key").equals(newest.entry().getDocument("key"))) {
            throw Rebuilds.beyondRebuild(name + " was being resharded, moved or given a longer shard key");
        }
        if (!entry.getTimestamp("timestamp").equals(newest.generation())) {
            CollectionRouting.CACHED_FIELDS.forEach(
                    field -> entry.compute(field, (_, _) -> newest.entry().get(field)));
        }
        boolean isUnseenRename = !newest.namespace().equals(name);
        entry.put("_id", new BsonString(name));
        entry.put("timestamp", isUnseenRename ? now.bson() : newest.generation());
        entry.put(
                "lastmodEpoch",
                isUnseenRename ? new BsonObjectId() : newest.entry().getObjectId("lastmodEpoch"));
        if (!commands.isRunningOn(name)) {
            entry.remove("allowMigrations"); // A command that has ended had stopped them for a moment.
        }

        List<BsonDocument> chunks = newest.chunks().get();
        ChunkTable table = CollectionRouting.tableOf(chunks)
                .orElseThrow(() -> Rebuilds.beyondRebuild("the newest routing of " + name + " has a hole"));
        if (newest.isUnsharded() && chunks.size() > 1) {
            throw Rebuilds.beyondRebuild("the newest routing of " + name + " has several ranges, but is not sharded");
        }
        requireMigrationsIn(table, newest.uuid(), name);
        for (String owner : table.shards()) {
            if (shards.stream().noneMatch(shard -> shard.shard().equals(owner))) {
                throw Rebuilds.beyondRebuild(name + " has a range on " + owner + ", which the store does not know");
            }
        }

        if (newest.isUnsharded() && commands.askedToShard(name)) {
            changes.add(notSharded(name));
        } else if (earlier.isEmpty() || (earlier.get().isUnsharded() && !newest.isUnsharded())) {
            changes.add(name + " was sharded.");
        } else if (!earlier.get().namespace().equals(name)) {
            changes.add(earlier.get().namespace() + " was renamed to " + name + ".");
        } else if (!earlier.get().equals(newest)) {
            changes.add(name + " had ranges moved, split or merged.");
        }
        return new CollectionRouting(
                entry, skipped(newest.version()), () -> Lists.transform(chunks, RoutingMend::raised));
    }

    /** A range is where its last committed migration took it, unless a later one has begun to take it on. */
    private void requireMigrationsIn(ChunkTable table, UUID collection, String name) {
        List<Witness.Migration> inOrder = migrations.get(collection).stream()
                .sorted(Comparator.comparing(Witness.Migration::began))
                .toList();
        for (int i = 0; i < inOrder.size(); i++) {
            Witness.Migration move = inOrder.get(i);
            byte[] key = keyOf(move.min());
            String owner = table.shardOf(key);
            boolean isExplained = inOrder.subList(i, inOrder.size()).stream()
                    .anyMatch(later -> later.recipient().equals(owner)
                            && Arrays.compareUnsigned(keyOf(later.min()), key) <= 0
                            && Arrays.compareUnsigned(key, keyOf(later.max())) < 0);
            if (!isExplained && mayHaveBeenServed(move)) {
                throw Rebuilds.beyondRebuild(
                        "a range of " + name + " moved to " + move.recipient() + ", and no shard has its new routing");
            }
        }
    }

    /** The recipient learns of a commit from the config group, perhaps before the donor does. */
    private boolean mayHaveBeenServed(Witness.Migration move) {
        return move.isCommitted()
                || shards.stream()
                        .filter(shard -> shard.shard().equals(move.recipient()))
                        .anyMatch(recipient -> recipient.released().contains(move.id())
                                || recipient.halfCached().contains(move.collection()));
    }

    /** A collection with no routing is found only on its database's primary shard. One from before is as it was. */
    private void requireAllPlaced(Map<String, BsonDocument> databases, Map<UUID, CollectionRouting> collections) {
        for (Witness shard : shards) {
            shard.collections().forEach((uuid, namespace) -> {
                Name name = Name.parse(namespace);
                if (collections.containsKey(uuid)
                        || !Namespaces.isUserCollection(name.db(), name.collection())
                        || !(shard.created().contains(uuid) || commands.hasEndedOn(namespace))) {
                    return;
                }
                BsonDocument database = databases.get(name.db());
                if (database == null || !Fields.text(database, "primary").equals(shard.shard())) {
                    throw Rebuilds.beyondRebuild(
                            namespace + " is new on " + shard.shard() + ", and no shard has its routing");
                }
                if (commands.askedToShard(namespace)) {
                    changes.add(notSharded(namespace));
                }
            });
        }
        Map<String, UUID> names = new HashMap<>();
        collections.forEach((uuid, routing) -> {
            if (names.put(routing.namespace(), uuid) != null) {
                throw Rebuilds.beyondRebuild("the shards have two collections named " + routing.namespace());
            }
        });
    }

    /** Zones follow a rename, and go with a drop. Some are set before their collection is sharded. */
    private List<BsonDocument> tags(Map<UUID, CollectionRouting> collections) {
        Map<String, CollectionRouting> before = Maps.uniqueIndex(stored.collections(), CollectionRouting::namespace);
        List<BsonDocument> tags = new ArrayList<>();
        for (BsonDocument tag : stored.tags()) {
            CollectionRouting earlier = before.get(Fields.text(tag, "ns"));
            if (earlier == null) {
                tags.add(tag);
            } else {
                Optional.ofNullable(collections.get(earlier.uuid()))
                        .ifPresent(today -> tags.add(tag.clone().append("ns", new BsonString(today.namespace()))));
            }
        }
        return tags;
    }

    private static String notSharded(String namespace) {
        return namespace + " is not sharded, and has all its documents. Run shardCollection again.";
    }

    private static BsonDocument raised(BsonDocument chunk) {
        BsonDocument copy = RawDocument.of(chunk).decode();
        return RoutingTables.compact(copy.append("lastmod", skipped(copy.getTimestamp("lastmod"))));
    }

    private static BsonTimestamp skipped(BsonTimestamp version) {
        return new BsonTimestamp(version.getTime() + VERSIONS_SKIPPED, version.getInc());
    }

    private static byte[] keyOf(BsonDocument bound) {
        return ShardKey.ofBound(RawDocument.of(bound));
    }

    private static ClusterTime versionTime(BsonDocument database) {
        return ClusterTime.of(database.getDocument("version").getTimestamp("timestamp"));
    }
}
