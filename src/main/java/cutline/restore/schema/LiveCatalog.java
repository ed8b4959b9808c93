package cutline.restore.schema;

import com.google.common.collect.Maps;
import cutline.base.Parallel;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * What a router or a group lists in its user databases.
 *
 * @param views with those of time series, each with its options
 */
public record LiveCatalog(Map<Name, UUID> collections, Map<Name, BsonDocument> views) {
    /** Databases are listed side by side, and a batch would otherwise take up to 16 MB. */
    private static final int IN_A_BATCH = 100;

    /** From here on, one {@code $listCatalog} of everything is quicker than a command for each database. */
    static final int MANY_DATABASES = 64;

    private static final String LIST_CATALOG = """
            {aggregate: 1, cursor: {batchSize: 10000}, pipeline: [
              {$listCatalog: {}}, {$project: {db: 1, name: 1, type: 1, shard: 1, uuid: '$md.options.uuid'}}]}""";

    /** What clients see. */
    public static LiveCatalog read(Hosts hosts, Predicate<String> databases) {
        if (!hosts.isSharded()) {
            return read(hosts.router(), databases);
        }
        Map<String, BsonDocument> before = homes(hosts);
        List<String> chosen = before.keySet().stream().filter(databases).toList();
        if (chosen.size() < MANY_DATABASES) {
            return read(hosts.router(), chosen, Map.of());
        }
        // A router lists what a database's primary shard has. One that has moved meanwhile is asked for by itself.
        Map<String, LiveCatalog> plain = listPlainDatabases(
                hosts.router(),
                (db, shard) -> new BsonString(shard)
                        .equals(before.getOrDefault(db, new BsonDocument()).get("primary")));
        Map<String, BsonDocument> after = homes(hosts);
        return read(
                hosts.router(), chosen, Maps.filterKeys(plain, db -> Objects.equals(before.get(db), after.get(db))));
    }

    public static LiveCatalog read(Endpoint group, Predicate<String> databases) {
        List<String> chosen =
                Hosts.userDatabases(group).stream().filter(databases).toList();
        return read(
                group, chosen, chosen.size() < MANY_DATABASES ? Map.of() : listPlainDatabases(group, (_, _) -> true));
    }

    /** The collections with Queryable Encryption. */
    public static List<Name> encrypted(Hosts hosts, Predicate<String> databases) {
        BsonDocument filter = Fields.of("options.encryptedFields", Fields.of("$exists", true));
        List<String> chosen = databases(hosts).stream().filter(databases).toList();
        return Parallel.map(Hosts.SIDE_BY_SIDE, chosen, db -> list(hosts.router(), db, filter)).stream()
                .flatMap(listed -> listed.collections().keySet().stream())
                .toList();
    }

    /** Empty ones too. A router's own list takes a round trip to one shard after another. */
    public static List<String> databases(Hosts hosts) {
        return hosts.isSharded() ? List.copyOf(homes(hosts).keySet()) : Hosts.userDatabases(hosts.leading());
    }

    private static Map<String, BsonDocument> homes(Hosts hosts) {
        Map<String, BsonDocument> homes = new LinkedHashMap<>();
        hosts.config("databases", new BsonDocument()).forEach(home -> homes.put(Fields.text(home, "_id"), home));
        return homes;
    }

    private static LiveCatalog read(Endpoint endpoint, List<String> databases, Map<String, LiveCatalog> listed) {
        LiveCatalog catalog = new LiveCatalog(new TreeMap<>(), new TreeMap<>());
        databases.stream().map(listed::get).filter(Objects::nonNull).forEach(catalog::add);
        List<String> others =
                databases.stream().filter(db -> !listed.containsKey(db)).toList();
        Parallel.map(Hosts.SIDE_BY_SIDE, others, db -> list(endpoint, db, new BsonDocument()))
                .forEach(catalog::add);
        return catalog;
    }

    /**
     * Those that have collections and no views, which only {@code listCollections} gives in the form that is wanted.
     *
     * @param counts is given a database, and a shard that has some of it
     */
    private static Map<String, LiveCatalog> listPlainDatabases(Endpoint endpoint, BiPredicate<String, String> counts) {
        return Endpoint.retrying(() -> {
            Map<String, LiveCatalog> plain = new HashMap<>();
            Set<String> withViews = new HashSet<>();
            Consumer<byte[]> note = listed -> {
                RawDocument entry = RawDocument.of(listed);
                String db = entry.require("db").string();
                Field uuid = entry.find("uuid");
                Field shard = entry.find("shard");
                if (uuid == null || !entry.require("type").string().equals("collection")) {
                    withViews.add(db);
                } else if (counts.test(db, shard == null ? "" : shard.string())) {
                    plain.computeIfAbsent(db, _ -> new LiveCatalog(new HashMap<>(), Map.of()))
                            .collections()
                            .put(new Name(db, entry.require("name").string()), uuid.uuid());
                }
            };
            // A person's login may list the user databases and not the server's own.
            boolean allowed = Rejected.unless(
                    () -> endpoint.scan(Server.ADMIN, BsonDocument.parse(LIST_CATALOG), note), ErrorCodes.UNAUTHORIZED);
            plain.keySet().removeIf(db -> !allowed || withViews.contains(db));
            return plain;
        });
    }

    public static boolean holds(Endpoint endpoint, Name name, UUID uuid) {
        return options(endpoint, name, uuid).isPresent();
    }

    public static Optional<UUID> uuid(Endpoint endpoint, Name name) {
        return Optional.ofNullable(list(endpoint, name.db(), Fields.of("name", name.collection()))
                .collections()
                .get(name));
    }

    /** Of whichever collection has the name. */
    public static Optional<BsonDocument> options(Endpoint endpoint, Name name) {
        return uuid(endpoint, name).flatMap(uuid -> options(endpoint, name, uuid));
    }

    /** Empty unless {@code name} is {@code uuid}. */
    public static Optional<BsonDocument> options(Endpoint endpoint, Name name, UUID uuid) {
        return endpoint.all(name.db(), listing(Fields.of("name", name.collection()))).stream()
                .filter(entry ->
                        new BsonBinary(uuid).equals(entry.getDocument("info").get("uuid")))
                .map(entry -> entry.getDocument("options"))
                // Buckets are always clustered, which the listing of a viewless time series leaves out.
                .map(options -> options.containsKey("timeseries")
                        ? options.append("clusteredIndex", BsonBoolean.TRUE)
                        : options)
                .findAny();
    }

    /** It decodes no collection's options: together, large validators would take more than an agent's heap. */
    private static LiveCatalog list(Endpoint endpoint, String db, BsonDocument filter) {
        return Endpoint.retrying(() -> {
            LiveCatalog catalog = new LiveCatalog(new TreeMap<>(), new TreeMap<>());
            endpoint.scan(db, listing(filter), entry -> catalog.add(db, RawDocument.of(entry)));
            return catalog;
        });
    }

    private static BsonDocument listing(BsonDocument filter) {
        return Fields.of("listCollections", 1, "filter", filter, "cursor", Fields.of("batchSize", IN_A_BATCH));
    }

    private void add(String db, RawDocument listed) {
        BsonDocument entry = listed.decodeFor(List.of("name", "type", "info"));
        Name name = new Name(db, Fields.text(entry, "name"));
        // A viewless time series has the same type as the view of one.
        if (entry.getDocument("info").containsKey("uuid")) {
            collections.put(name, entry.getDocument("info").getBinary("uuid").asUuid());
        } else {
            views.put(name, listed.decode().getDocument("options"));
        }
    }

    private void add(LiveCatalog other) {
        collections.putAll(other.collections);
        views.putAll(other.views);
    }
}
