package cutline.lab.judge;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonValue;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;

/** The users' collections and views at the reader's time. Only {@code $listCatalog} can list them in the past. */
final class SnapshotCatalog {
    private static final Set<String> INTERNAL_DATABASES = Set.of("admin", "config", "local");
    private static final Set<String> INTERNAL_COLLECTIONS = Set.of("system.views", "system.profile");
    private static final List<String> VIEW_FIELDS = List.of("viewOn", "pipeline", "collation");
    private static final List<String> BALANCING_FIELDS = List.of("noBalance", "maxChunkSizeBytes", "enableAutoMerge");
    /** The server changes their types: collMod widens the first, and on 8.3 a migration narrows the second. */
    private static final List<String> RETYPED_FIELDS = List.of("expireAfterSeconds", "2dsphereIndexVersion");

    private static final JsonWriterSettings EXACT =
            JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

    private final Reader reader;
    private final Map<String, String> primaryShards = new HashMap<>();
    private final Map<String, BsonDocument> tracked = new HashMap<>();
    private final SetMultimap<BsonValue, String> ownersByUuid = HashMultimap.create();
    private final SetMultimap<String, String> zoneRanges = TreeMultimap.create();

    /** A collection or view. Its facts are named pieces of JSON: options, each index, the shard key. */
    record Entry(
            String database,
            String name,
            boolean view,
            boolean capped,
            boolean viewlessSeries,
            SortedMap<String, String> facts) {
        String namespace() {
            return database + "." + name;
        }
    }

    private SnapshotCatalog(Reader reader) {
        this.reader = reader;
    }

    static List<Entry> read(Reader reader) {
        Map<String, List<BsonDocument>> copies = new TreeMap<>();
        List<BsonDocument> listed = reader.all("admin", "{aggregate: 1, pipeline: [{$listCatalog: {}}], cursor: {}}");
        SnapshotCatalog catalog = new SnapshotCatalog(reader);
        if (listed.stream().anyMatch(copy -> copy.containsKey("shard"))) {
            catalog.readPlacement();
        }
        for (BsonDocument copy : listed) {
            if (belongsToUsers(copy) && catalog.isOnOwner(copy)) {
                copies.computeIfAbsent(namespace(copy), _ -> new ArrayList<>()).add(copy);
            }
        }
        return copies.values().stream().map(catalog::entry).toList();
    }

    private void readPlacement() {
        reader.all("config", "{find: 'databases'}")
                .forEach(database -> primaryShards.put(text(database, "_id"), text(database, "primary")));
        reader.all("config", "{find: 'collections'}")
                .forEach(collection -> tracked.put(text(collection, "_id"), collection));
        reader.all("config", "{find: 'chunks', projection: {uuid: 1, shard: 1}}")
                .forEach(chunk -> ownersByUuid.put(chunk.getBinary("uuid"), text(chunk, "shard")));
        reader.all("config", "{find: 'tags'}")
                .forEach(range -> zoneRanges.put(
                        text(range, "ns"),
                        text(range, "tag") + " from " + range.getDocument("min").toJson(EXACT) + " to "
                                + range.getDocument("max").toJson(EXACT)));
    }

    private static boolean belongsToUsers(BsonDocument copy) {
        String name = text(copy, "name");
        return !INTERNAL_DATABASES.contains(text(copy, "db"))
                && !INTERNAL_COLLECTIONS.contains(name)
                && !name.startsWith("system.resharding.")
                && !name.startsWith("system.buckets.resharding.")
                && !flag(options(copy), "temp");
    }

    /** A shard keeps its copy of a collection, with stale indexes, after its last range has left. */
    private boolean isOnOwner(BsonDocument copy) {
        if (!copy.containsKey("shard")) {
            return true;
        }
        BsonDocument placed = tracked.get(namespace(copy));
        String shard = text(copy, "shard");
        return placed == null
                ? shard.equals(primaryShards.get(text(copy, "db")))
                : ownersByUuid.containsEntry(placed.getBinary("uuid"), shard);
    }

    private Entry entry(List<BsonDocument> copies) {
        SortedMap<String, String> facts =
                agreed(copies.stream().map(SnapshotCatalog::facts).toList());
        BsonDocument first = copies.getFirst();
        BsonDocument placed = tracked.get(namespace(first));
        if (placed != null && !flag(placed, "unsplittable")) {
            facts.putAll(sharding(placed));
        } else if (placed != null && !permitsMigrations(placed)) {
            facts.put(Snapshot.IDLE_BAN, "forbidden");
        }
        return new Entry(
                text(first, "db"),
                text(first, "name"),
                !first.containsKey("md"),
                flag(options(first), "capped"),
                first.containsKey("md") && text(first, "type").equals("timeseries"),
                facts);
    }

    private Map<String, String> sharding(BsonDocument placed) {
        Map<String, String> facts = new HashMap<>();
        facts.put(
                Snapshot.SHARD_KEY,
                placed.getDocument("key").toJson(EXACT) + (flag(placed, "unique") ? " unique" : ""));
        if (!permitsMigrations(placed)) {
            facts.put(Snapshot.MIGRATIONS, "forbidden");
        }
        BsonDocument balancing = new BsonDocument();
        BALANCING_FIELDS.stream().filter(placed::containsKey).forEach(field -> balancing.put(field, placed.get(field)));
        balancing.remove("noBalance", BsonBoolean.FALSE);
        if (!balancing.isEmpty()) {
            facts.put(Snapshot.BALANCING, balancing.toJson());
        }
        if (zoneRanges.containsKey(text(placed, "_id"))) {
            facts.put(Snapshot.ZONES, zoneRanges.get(text(placed, "_id")).toString());
        }
        return facts;
    }

    private static boolean permitsMigrations(BsonDocument placed) {
        return placed.getBoolean("permitMigrations", BsonBoolean.TRUE).getValue();
    }

    private static SortedMap<String, String> agreed(List<Map<String, String>> byShard) {
        SortedMap<String, String> agreed = new TreeMap<>();
        for (Map<String, String> facts : byShard) {
            facts.forEach((name, value) -> {
                boolean everywhere = byShard.stream().allMatch(other -> value.equals(other.get(name)));
                boolean lacked = byShard.stream().anyMatch(other -> !other.containsKey(name));
                agreed.put(name, everywhere ? value : lacked ? Snapshot.PARTIAL : Snapshot.DISPUTED);
            });
        }
        return agreed;
    }

    private static Map<String, String> facts(BsonDocument copy) {
        Map<String, String> facts = new HashMap<>();
        if (!copy.containsKey("md")) {
            BsonDocument view = new BsonDocument();
            VIEW_FIELDS.stream().filter(copy::containsKey).forEach(field -> view.put(field, copy.get(field)));
            facts.put("view", view.toJson(EXACT));
            return facts;
        }
        facts.put("options", canonical(options(copy)));
        for (BsonValue index : copy.getDocument("md").getArray("indexes")) {
            if (flag(index.asDocument(), "ready")) {
                BsonDocument spec = index.asDocument().getDocument("spec");
                facts.put(Snapshot.INDEX + text(spec, "name"), canonical(spec));
            }
        }
        return facts;
    }

    /** The order of top-level settings means nothing, and a restore gives new UUIDs. */
    private static String canonical(BsonDocument settings) {
        SortedMap<String, BsonValue> sorted = new TreeMap<>(settings);
        sorted.remove("uuid");
        for (String field : RETYPED_FIELDS) {
            sorted.computeIfPresent(
                    field, (_, number) -> new BsonInt64(number.asNumber().longValue()));
        }
        BsonDocument result = new BsonDocument();
        result.putAll(sorted);
        return result.toJson(EXACT);
    }

    private static BsonDocument options(BsonDocument copy) {
        return copy.getDocument("md", new BsonDocument()).getDocument("options", new BsonDocument());
    }

    private static String namespace(BsonDocument copy) {
        return text(copy, "db") + "." + text(copy, "name");
    }

    private static String text(BsonDocument document, String field) {
        return document.getString(field).getValue();
    }

    private static boolean flag(BsonDocument document, String field) {
        return BsonBoolean.TRUE.equals(document.get(field));
    }
}
