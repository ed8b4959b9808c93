package cutline.standby;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.Parallel;
import cutline.lab.sandbox.LocalCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.Document;

/** Gives a cluster many sharded collections, one with many ranges, and a capped one. */
record WideSchema(LocalCluster cluster, int collections, int ranges, int capped) {
    private static final int DATABASES = 10;
    private static final int DOCUMENTS = 100;

    void create() {
        Parallel.forEach(
                DATABASES,
                IntStream.range(0, collections).boxed().toList(),
                number -> shard("wide" + number % DATABASES, "c" + number)
                        .insertMany(IntStream.range(0, DOCUMENTS)
                                .mapToObj(id -> new Document("_id", id).append("of", number))
                                .toList()));
        if (ranges > 0) {
            split(shard("wide", "ranges").getNamespace().getFullName());
        }
        if (capped > 0) {
            MongoDatabase db = cluster.client().getDatabase("wide");
            db.runCommand(Document.parse("{create: 'capped', capped: true, size: 1e10}"));
            db.getCollection("capped")
                    .insertMany(IntStream.range(0, capped)
                            .mapToObj(id -> new Document("_id", id).append("pad", "x".repeat(176)))
                            .toList());
        }
    }

    void readEach() {
        Parallel.forEach(
                DATABASES,
                IntStream.range(0, collections).boxed().toList(),
                number -> cluster.client()
                        .getDatabase("wide" + number % DATABASES)
                        .getCollection("c" + number)
                        .countDocuments());
        cluster.client().getDatabase("wide").getCollection("ranges").countDocuments();
    }

    private MongoCollection<Document> shard(String db, String name) {
        cluster.admin(new Document("shardCollection", db + "." + name).append("key", new Document("_id", "hashed")));
        return cluster.client().getDatabase(db).getCollection(name);
    }

    /** Splits and migrations would take hours, so it writes the routing table of the empty collection itself. */
    private void split(String namespace) {
        MongoDatabase config = cluster.client().getDatabase("config");
        MongoCollection<BsonDocument> chunks = config.getCollection("chunks", BsonDocument.class);
        BsonDocument entry = config.getCollection("collections", BsonDocument.class)
                .findOneAndUpdate(Filters.eq(namespace), Updates.set("noBalance", true));
        BsonDocument own = new BsonDocument("uuid", entry.get("uuid"));
        BsonDocument model = chunks.find(own).first();
        List<BsonDocument> split = IntStream.range(0, ranges)
                .mapToObj(number -> {
                    BsonString shard = new BsonString(cluster.shards()
                            .get(number % cluster.shards().size())
                            .name());
                    BsonDocument chunk = model.clone();
                    chunk.getArray("history").getFirst().asDocument().put("shard", shard);
                    return chunk.append("_id", new BsonObjectId())
                            .append("min", bound(number))
                            .append("max", bound(number + 1))
                            .append("shard", shard)
                            .append("lastmod", new BsonTimestamp(2, number));
                })
                .toList();
        chunks.deleteMany(own);
        chunks.insertMany(split);
    }

    private BsonDocument bound(int number) {
        if (number == 0 || number == ranges) {
            return new BsonDocument("_id", number == 0 ? new BsonMinKey() : new BsonMaxKey());
        }
        return new BsonDocument("_id", new BsonInt64(Long.MIN_VALUE + number * Long.divideUnsigned(-1, ranges)));
    }
}
