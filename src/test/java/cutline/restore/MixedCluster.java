package cutline.restore;

import com.google.common.util.concurrent.Striped;
import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.oplog.Namespaces;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.bson.BsonDocument;

/** What the random workload's threads share: the names that exist, and of what kind each is. */
final class MixedCluster {
    enum Kind {
        PLAIN,
        SHARDED,
        CAPPED,
        SERIES,
        VIEW
    }

    /** By namespace. MongoDB 8.0 aborts at a move whose bound was read before a reshard. */
    final Striped<Lock> shardKeys = Striped.lock(1024);

    record Place(String db, String name, Kind kind) {
        String namespace() {
            return db + "." + name;
        }
    }

    private final MongoClient client;
    private final String version;
    private final ReadWriteLock listing = new ReentrantReadWriteLock(true);
    private final Map<MongoNamespace, Object> ids = new ConcurrentHashMap<>();
    private volatile List<Place> places = List.of();

    MixedCluster(MongoClient client, String version) {
        this.client = client;
        this.version = version;
    }

    MongoClient client() {
        return client;
    }

    /** MongoDB 7.0 moves no unsharded collection, and reads no capped one at a snapshot. */
    boolean isVersion7() {
        return version.startsWith("7");
    }

    List<Place> places(Set<Kind> kinds) {
        return places.stream().filter(place -> kinds.contains(place.kind())).toList();
    }

    List<String> shards() {
        return config("shards").distinct("_id", String.class).into(new ArrayList<>());
    }

    MongoCollection<BsonDocument> config(String table) {
        return Menagerie.collection(client, "config", table);
    }

    /** Runs a write that picks its collections from {@link #places}. */
    void write(Runnable write) {
        listing.readLock().lock();
        try {
            write.run();
        } finally {
            listing.readLock().unlock();
        }
    }

    /** Such writes to one collection take turns, or two could put one id on two shards. */
    void reusingIds(MongoCollection<BsonDocument> target, Runnable write) {
        synchronized (ids.computeIfAbsent(target.getNamespace(), _ -> new Object())) {
            write.run();
        }
    }

    /** Lists the names afresh, and waits for the writes that chose from the old list. */
    void relist() {
        List<Place> found = new ArrayList<>();
        for (String db : client.listDatabaseNames()) {
            for (BsonDocument listed : client.getDatabase(db).listCollections(BsonDocument.class)) {
                String name = listed.getString("name").getValue();
                if (Namespaces.isUserCollection(db, name) && !name.startsWith("system.")) {
                    found.add(new Place(db, name, kindOf(db + "." + name, listed)));
                }
            }
        }
        found.sort((one, other) -> one.namespace().compareTo(other.namespace()));
        list(found);
    }

    /** Until the next {@link #relist}, no write reaches these. */
    void withhold(List<Place> quiet) {
        list(places.stream().filter(place -> !quiet.contains(place)).toList());
    }

    private void list(List<Place> found) {
        listing.writeLock().lock();
        try {
            places = List.copyOf(found);
        } finally {
            listing.writeLock().unlock();
        }
    }

    private Kind kindOf(String namespace, BsonDocument listed) {
        return switch (listed.getString("type").getValue()) {
            case "view" -> Kind.VIEW;
            case "timeseries" -> Kind.SERIES;
            default -> {
                if (listed.getDocument("options").containsKey("capped")) {
                    yield Kind.CAPPED;
                }
                long sharded = config("collections")
                        .countDocuments(Filters.and(Filters.eq(namespace), Filters.ne("unsplittable", true)));
                yield sharded > 0 ? Kind.SHARDED : Kind.PLAIN;
            }
        };
    }
}
