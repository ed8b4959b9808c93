package cutline.undo.write;

import com.mongodb.MongoException;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.ttl.DueDocuments;
import cutline.run.Key;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** The collection that an undo writes to: its definition, and where its documents are. Threads may share it. */
public final class LiveCollection {
    private final Hosts hosts;
    private final List<String> sealed;
    private final Name name;
    private final UUID uuid;
    private final UUID keyedAs;
    private final BsonDocument options;
    private final List<BsonDocument> indexes;
    private final boolean hasTtl;
    private volatile Routes routes;

    /** @param keyedAs the UUID in the undo's keys, which the collection may have had before {@code uuid} */
    public LiveCollection(Hosts hosts, List<String> sealed, Name name, UUID uuid, UUID keyedAs) {
        this.hosts = hosts;
        this.sealed = sealed;
        this.name = name;
        this.uuid = uuid;
        this.keyedAs = keyedAs;
        this.options = LiveCatalog.options(hosts.router(), name, uuid).orElseThrow(() -> replaced(name));
        this.indexes = new Indexes(hosts.router(), name, uuid).list();
        this.hasTtl = dueNow().canBeAny();
        this.routes = readRoutes(null);
    }

    Name name() {
        return name;
    }

    List<BsonDocument> indexes() {
        return indexes;
    }

    /** Such a collection answers {@code $in} by scanning from the lowest id to the highest. */
    boolean isClustered() {
        return options.containsKey("clusteredIndex") || isTimeSeries();
    }

    boolean isTimeSeries() {
        return options.containsKey("timeseries");
    }

    Optional<DueDocuments> ttl() {
        return hasTtl ? Optional.of(dueNow()) : Optional.empty();
    }

    Endpoint router() {
        return hosts.router();
    }

    Endpoint shard(String shard) {
        if (hosts.isSharded() && !sealed.contains(shard)) {
            // Only a new holder seals it.
            throw new MongoException("shard " + shard + " has been added meanwhile");
        }
        return hosts.shard(shard);
    }

    Routes routes() {
        return routes;
    }

    /** For a caller to whom a shard has said that {@code stale} is. */
    synchronized void refresh(Routes stale) {
        if (routes.equals(stale)) {
            routes = readRoutes(stale);
        }
    }

    /** The start of a command on it, which the server refuses if the name has passed to another collection. */
    BsonDocument command(String verb, Object... namesAndValues) {
        BsonDocument command = Fields.of(verb, name.collection(), "collectionUUID", uuid);
        command.putAll(Fields.of(namesAndValues));
        return command;
    }

    Key keyOf(byte[] document) {
        return Key.of(keyedAs, SortKey.ofId(document));
    }

    /** Those of {@code ids} that any shard holds now. */
    Set<Key> existing(List<byte[]> ids) {
        return keysMatching(Fields.of("_id", Ids.among(ids)), new BsonDocument());
    }

    /** {@code more} is added to the {@code find}. */
    Set<Key> keysMatching(BsonDocument filter, BsonDocument more) {
        BsonDocument find = command("find", "filter", filter, "projection", Fields.of("_id", 1));
        find.putAll(more);
        return Endpoint.retrying(() -> {
            Set<Key> keys = new HashSet<>();
            router().scan(name.db(), find, id -> keys.add(keyOf(id)));
            return keys;
        });
    }

    private DueDocuments dueNow() {
        return new DueDocuments(hosts.router(), options, indexes);
    }

    private Routes readRoutes(@Nullable Routes known) {
        if (!hosts.isSharded()) {
            return new Routes.Unrouted();
        }
        Optional<BsonDocument> tracked = config("collections", name.toString());
        if (tracked.isEmpty()) {
            return new Routes.OnPrimaryShard(config("databases", name.db()).orElseThrow(() -> replaced(name)));
        }
        BsonDocument collection = tracked.get();
        if (!collection.getBinary("uuid").asUuid().equals(uuid)) {
            throw replaced(name);
        }
        Routes.Chunked start = known instanceof Routes.Chunked chunked
                        && chunked.collection().getTimestamp("timestamp").equals(collection.getTimestamp("timestamp"))
                ? chunked
                : Routes.Chunked.withNoChunks(collection);
        BsonDocument find = committed("chunks", Fields.of("uuid", uuid, "lastmod", Fields.of("$gte", start.version())))
                .append("sort", Fields.of("lastmod", 1));
        return Endpoint.retrying(() -> start.with(
                visitor -> hosts.leading().scan(Server.CONFIG, find, chunk -> visitor.accept(RawDocument.of(chunk)))));
    }

    private Optional<BsonDocument> config(String table, String id) {
        return hosts.leading().all(Server.CONFIG, committed(table, Fields.of("_id", id))).stream()
                .findAny();
    }

    private static BsonDocument committed(String table, BsonDocument filter) {
        return Fields.of("find", table, "filter", filter, "readConcern", Fields.of("level", "majority"));
    }

    /** The next holder sees in the log whether it has only moved, and then goes on with the copy. */
    public static MongoException replaced(Name name) {
        return new LiveHistory.Lost(name + " has got a new UUID meanwhile, or is gone");
    }
}
