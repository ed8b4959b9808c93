package cutline.lab.load;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.CreateCollectionOptions;
import com.mongodb.client.model.IndexModel;
import com.mongodb.client.model.IndexOptions;
import com.mongodb.client.model.Indexes;
import com.mongodb.client.model.ValidationOptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.bson.BsonBinary;
import org.bson.BsonBinarySubType;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonValue;
import org.bson.Document;

/** Creates Tollmere's collections: ranged, hashed and unsharded. On a plain replica set all are unsharded. */
public final class Schema {
    private final MongoDatabase admin;
    private final MongoDatabase database;
    private final Tollmere data;
    private final List<String> shards;

    public Schema(MongoClient client, Tollmere data) {
        this.admin = client.getDatabase("admin");
        this.database = client.getDatabase(Tollmere.DATABASE);
        this.data = data;
        this.shards = client.getDatabase("config")
                .getCollection("shards")
                .distinct("_id", String.class)
                .into(new ArrayList<>());
    }

    /** Lays the sharded collections out evenly while they are empty. */
    public void shard() {
        if (shards.isEmpty()) {
            return;
        }
        switch (data.sharding()) {
            case RANGED -> shardByRange(Tollmere.SHIPMENTS, this::firstShipmentOf);
            case HASHED -> shard(Tollmere.SHIPMENTS, new Document("_id", "hashed"));
            case UNSHARDED -> {}
        }
        shard(Tollmere.SCANS, new Document("shipment", "hashed"));
        shard(Tollmere.ACCOUNTS, new Document("_id", "hashed"));
    }

    void createUnsharded() {
        database.createCollection(Tollmere.TRANSFERS);
        ValidationOptions validation = new ValidationOptions().validator(Document.parse("{code: {$type: 'string'}}"));
        database.createCollection(Tollmere.DEPOTS, new CreateCollectionOptions().validationOptions(validation));
        collection(Tollmere.DEPOTS).createIndex(Indexes.ascending("code"), new IndexOptions().unique(true));
        database.createView(
                "undelivered", Tollmere.SHIPMENTS, List.of(Document.parse("{$match: {status: {$ne: 'delivered'}}}")));
    }

    void index() {
        List<IndexModel> indexes = new ArrayList<>();
        indexes.add(new IndexModel(Indexes.ascending("tracking")));
        indexes.add(new IndexModel(Indexes.ascending("customer", "bookedAt")));
        for (int i = 0; i < data.extraIndexes(); i++) {
            indexes.add(new IndexModel(Indexes.ascending(ShipmentDocuments.extraField(i))));
        }
        collection(Tollmere.SHIPMENTS).createIndexes(indexes);
        collection(Tollmere.SCANS).createIndex(Indexes.ascending("depot"));
    }

    int shardCount() {
        return Math.max(1, shards.size());
    }

    private MongoCollection<Document> collection(String name) {
        return database.getCollection(name);
    }

    private void shard(String collection, Document key) {
        admin.runCommand(new Document("shardCollection", Tollmere.DATABASE + "." + collection).append("key", key));
    }

    private void shardByRange(String collection, IntFunction<BsonValue> firstOf) {
        shard(collection, new Document("_id", new BsonInt32(1)));
        int ranges = Math.min(shards.size(), data.shipments());
        for (int i = 0; i < ranges; i++) {
            BsonValue min = i == 0 ? new BsonMinKey() : firstOf.apply(i);
            BsonValue max = i == ranges - 1 ? new BsonMaxKey() : firstOf.apply(i + 1);
            admin.runCommand(new Document("moveRange", Tollmere.DATABASE + "." + collection)
                    .append("min", new BsonDocument("_id", min))
                    .append("max", new BsonDocument("_id", max))
                    .append("toShard", shards.get(i)));
        }
    }

    private BsonValue firstShipmentOf(int shard) {
        if (data.ids() == Tollmere.Ids.ORDERED) {
            return data.shipmentId(Math.max(shard, (long) data.shipments() * shard / shards.size()));
        }
        long high = Long.divideUnsigned(-1, shards.size()) * shard;
        return new BsonBinary(
                BsonBinarySubType.UUID_STANDARD,
                ByteBuffer.allocate(Tollmere.UUID_BYTES).putLong(high).array());
    }
}
