package cutline.kit;

import com.google.common.collect.Lists;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import cutline.bson.Fields;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.LocalCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonObjectId;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.Document;

/** Writes a collection's ranges straight into the config group, as splitting and moving them would take hours. */
public final class Ranges {
    private Ranges() {}

    /** One for each value of {@code k}, on the first two shards in turn. Both must have the collection, and no document. */
    public static void alternate(LocalCluster cluster, String namespace, int count) {
        MongoDatabase config = cluster.client().getDatabase("config");
        BsonValue uuid = config.getCollection("collections", BsonDocument.class)
                .find(Fields.of("_id", namespace))
                .first()
                .get("uuid");
        BsonTimestamp since = new Judge(cluster.client()).time();
        List<BsonDocument> ranges = IntStream.range(0, count)
                .mapToObj(k -> Fields.of(
                        "_id",
                        new BsonObjectId(),
                        "uuid",
                        uuid,
                        "min",
                        Fields.of("k", k == 0 ? new BsonMinKey() : k),
                        "max",
                        Fields.of("k", k == count - 1 ? new BsonMaxKey() : k + 1),
                        "shard",
                        cluster.shard(k % 2).name(),
                        "lastmod",
                        new BsonTimestamp(10, k),
                        "onCurrentShardSince",
                        since,
                        "history",
                        List.of(Fields.of(
                                "validAfter",
                                since,
                                "shard",
                                cluster.shard(k % 2).name()))))
                .toList();
        MongoCollection<BsonDocument> chunks = config.getCollection("chunks", BsonDocument.class);
        chunks.deleteMany(Fields.of("uuid", uuid));
        Lists.partition(ranges, 10_000).forEach(chunks::insertMany);
        cluster.admin(new Document("setAllowMigrations", namespace).append("allowMigrations", true));
    }
}
