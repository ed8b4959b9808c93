package cutline.tools.fleet;

import com.mongodb.client.MongoClient;
import com.mongodb.client.model.InsertOneModel;
import com.mongodb.client.model.WriteModel;
import cutline.bson.Fields;
import cutline.lab.load.Tollmere;
import cutline.mongo.Server;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/** Cheap writes: inserts of about 120 bytes, in ascending order on each shard, with no second index. */
final class Pings {
    static final String COLLECTION = "pings";

    private static final int BITS_BELOW_SHARD = 53;
    private static final int IDS_PER_MILLISECOND = 1000;
    private static final int READING_BYTES = 64;

    private final AtomicLong next = new AtomicLong(System.currentTimeMillis() * IDS_PER_MILLISECOND);

    /** Gives each shard one range, unless the collection is there. */
    static void layOut(MongoClient client, List<String> shards) {
        String name = Tollmere.DATABASE + "." + COLLECTION;
        if (client.getDatabase(Server.CONFIG).getCollection("collections").countDocuments(Fields.of("_id", name)) > 0) {
            return;
        }
        admin(client, Fields.of("shardCollection", name, "key", Fields.of("_id", 1)));
        for (int i = 0; i < shards.size(); i++) {
            admin(client, Fields.of("moveRange", name, "min", id(i, 0), "max", id(i + 1, 0), "toShard", shards.get(i)));
        }
    }

    WriteModel<BsonDocument> insert(int shard) {
        Random random = ThreadLocalRandom.current();
        byte[] reading = new byte[READING_BYTES];
        random.nextBytes(reading);
        BsonDocument ping = id(shard, next.getAndIncrement());
        ping.putAll(Fields.of("van", random.nextInt(), "at", System.currentTimeMillis()));
        return new InsertOneModel<>(ping.append("reading", new BsonBinary(reading)));
    }

    private static BsonDocument id(long shard, long number) {
        return Fields.of("_id", shard << BITS_BELOW_SHARD | number);
    }

    private static void admin(MongoClient client, BsonDocument command) {
        client.getDatabase(Server.ADMIN).runCommand(command);
    }
}
