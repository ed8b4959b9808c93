package cutline.lab.load;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Indexes;
import com.mongodb.client.model.InsertManyOptions;
import cutline.base.Parallel;
import cutline.base.Refused;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.bson.BsonDocument;

/** Fills a cluster with a data set. */
public final class Seeder {
    private static final int BATCH_BYTES = 1_000_000;
    private static final int THREADS_PER_SHARD = 3;
    private static final int SMALL_COLLECTION_THREADS = 8;
    private static final int SMALL_COLLECTION_DOCUMENTS = 20;

    private final MongoClient client;
    private final Tollmere data;

    private Seeder(MongoClient client, Tollmere data) {
        this.client = client;
        this.data = data;
    }

    /** Returns once a majority holds documents and indexes. */
    public static void seed(MongoClient client, Tollmere data) {
        if (isSeeded(client)) {
            throw new Refused("the database " + Tollmere.DATABASE + " is already there. Drop it to seed it again.");
        }
        Schema schema = new Schema(client, data);
        schema.createUnsharded();
        schema.shard();
        Seeder seeder = new Seeder(client, data);
        seeder.insertReferenceData();
        seeder.insertShipments(schema.shardCount());
        seeder.insertSmallCollections();
        schema.index();
    }

    public static boolean isSeeded(MongoClient client) {
        return client.getDatabase(Tollmere.DATABASE).listCollectionNames().first() != null;
    }

    private void insertReferenceData() {
        insert(
                Tollmere.DATABASE,
                Tollmere.ACCOUNTS,
                IntStream.range(0, Tollmere.ACCOUNT_COUNT)
                        .mapToObj(ShipmentDocuments::account)
                        .toList());
        insert(
                Tollmere.DATABASE,
                Tollmere.DEPOTS,
                IntStream.range(0, Tollmere.DEPOT_COUNT)
                        .mapToObj(ShipmentDocuments::depot)
                        .toList());
    }

    private void insertShipments(int shards) {
        int batchSize = Math.max(1, BATCH_BYTES / data.shipmentBytes());
        int batches = Math.ceilDiv(data.shipments(), batchSize);
        int batchesPerShard = Math.ceilDiv(batches, shards);
        // Every shard's range fills at once, each from its low end.
        List<Integer> order = IntStream.range(0, batches)
                .boxed()
                .sorted(Comparator.comparingInt(batch -> batch % batchesPerShard))
                .toList();
        Parallel.forEach(shards * THREADS_PER_SHARD, order, batch -> {
            long first = (long) batch * batchSize;
            insert(
                    Tollmere.DATABASE,
                    Tollmere.SHIPMENTS,
                    shipments(first, Math.min(first + batchSize, data.shipments())));
        });
    }

    private void insertSmallCollections() {
        Parallel.forEach(
                SMALL_COLLECTION_THREADS,
                IntStream.range(0, data.smallCollections()).boxed().toList(),
                number -> {
                    String name = "customer" + number;
                    collection(Tollmere.SMALL_DATABASE, name).createIndex(Indexes.ascending("tracking"));
                    long first = (long) number * SMALL_COLLECTION_DOCUMENTS;
                    insert(Tollmere.SMALL_DATABASE, name, shipments(first, first + SMALL_COLLECTION_DOCUMENTS));
                });
    }

    private List<BsonDocument> shipments(long from, long to) {
        return LongStream.range(from, to)
                .mapToObj(number -> ShipmentDocuments.shipment(data, number))
                .toList();
    }

    private void insert(String database, String name, List<BsonDocument> documents) {
        collection(database, name).insertMany(documents, new InsertManyOptions().ordered(false));
    }

    private MongoCollection<BsonDocument> collection(String database, String name) {
        return client.getDatabase(database)
                .getCollection(name, BsonDocument.class)
                .withWriteConcern(WriteConcern.MAJORITY);
    }
}
