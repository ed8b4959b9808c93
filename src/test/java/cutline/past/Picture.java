package cutline.past;

import com.google.common.hash.Hashing;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.oplog.Namespaces;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** What users see of a cluster, as short text for each name, from a router or from a {@link ClusterAt}. */
final class Picture {
    private Picture() {}

    static Map<String, String> of(ClusterAt cluster) {
        Map<String, String> picture = new TreeMap<>();
        for (CollectionAt collection : cluster.collections()) {
            Optional<BsonDocument> key =
                    Optional.ofNullable(collection.sharding()).map(CollectionAt.Sharding::key);
            picture.put(
                    collection.namespace(),
                    describe(collection.options(), collection.indexes(), key, documents(cluster, collection)));
        }
        cluster.views()
                .forEach(view -> picture.put(view.namespace(), view.options().toJson()));
        return picture;
    }

    /** For a cluster at rest. */
    static Map<String, String> of(MongoClient router) {
        Map<String, String> picture = new TreeMap<>();
        for (String name : router.listDatabaseNames()) {
            MongoDatabase db = router.getDatabase(name);
            for (BsonDocument listed : db.listCollections(BsonDocument.class)) {
                String collection = listed.getString("name").getValue();
                String type = listed.getString("type").getValue();
                if (!Namespaces.isUserDatabase(name)
                        || collection.equals("system.views")
                        || type.equals("timeseries")) {
                    continue;
                }
                BsonDocument options = listed.getDocument("options");
                picture.put(
                        name + "." + collection,
                        type.equals("view") ? options.toJson() : describe(router, db, collection, options));
            }
        }
        return picture;
    }

    static String documents(ClusterAt cluster, CollectionAt collection) {
        return digest(collection.parts().stream()
                .flatMap(part -> cluster.documents(collection, part).map(Folded::bytes).toList().stream()));
    }

    static String documents(MongoClient router, String db, String collection, ClusterTime time) {
        return digest(Recording.snapshot(router, db, Recording.find(collection), time).stream()
                .map(document -> RawDocument.of(document).copy()));
    }

    private static String describe(MongoClient router, MongoDatabase db, String name, BsonDocument options) {
        BsonDocument tracked = router.getDatabase("config")
                .getCollection("collections", BsonDocument.class)
                .find(Filters.and(Filters.eq(db.getName() + "." + name), Filters.ne("unsplittable", true)))
                .first();
        return describe(
                options,
                db.getCollection(name).listIndexes(BsonDocument.class).into(new ArrayList<>()),
                Optional.ofNullable(tracked).map(collection -> collection.getDocument("key")),
                digest(db.getCollection(name, RawBsonDocument.class).find().into(new ArrayList<>()).stream()
                        .map(document -> RawDocument.of(document).copy())));
    }

    private static String describe(
            BsonDocument options, List<BsonDocument> indexes, Optional<BsonDocument> key, String documents) {
        List<String> names =
                indexes.stream().map(CatalogEntry::indexName).sorted().toList();
        return "%s %s %s %s"
                .formatted(
                        new TreeMap<>(options).keySet(),
                        names,
                        key.map(BsonDocument::toJson).orElse("unsharded"),
                        documents);
    }

    private static String digest(Stream<byte[]> documents) {
        List<Long> hashes = documents
                .map(bytes -> Hashing.farmHashFingerprint64().hashBytes(bytes).asLong())
                .toList();
        return hashes.size() + " documents "
                + Long.toHexString(hashes.stream().mapToLong(Long::longValue).sum());
    }
}
