package cutline.lab.load;

import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.bulk.BulkWriteResult;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.BulkWriteOptions;
import com.mongodb.client.model.DeleteOneModel;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.InsertOneModel;
import com.mongodb.client.model.PushOptions;
import com.mongodb.client.model.ReplaceOneModel;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.Updates;
import com.mongodb.client.model.WriteModel;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.bson.conversions.Bson;

/** One thread's share of the traffic. Each method is one request, and returns how many documents it changed. */
final class Clerk {
    private static final int SHIPMENT_PERCENT = 73;
    private static final int SCAN_PERCENT = 25;
    private static final int UPDATE_PERCENT = 82;
    private static final int BOOKING_PERCENT = 10;
    private static final int REPLACE_PERCENT = 3;
    private static final int ROUTE_LENGTH = 5;
    private static final int LARGEST_TRANSFER = 500;
    private static final int TRANSFER_WRITES = 3;
    // A prime, so multiplying by it scatters the hot ranks over all shipments and shards.
    private static final long SCATTER = 2_147_483_659L;
    private static final TransactionOptions AT_MAJORITY =
            TransactionOptions.builder().writeConcern(WriteConcern.MAJORITY).build();

    private final MongoClient client;
    private final Tollmere data;
    private final TrafficSpec spec;
    private final SplittableRandom random;
    private final AtomicLong nextShipment;

    Clerk(MongoClient client, Tollmere data, TrafficSpec spec, SplittableRandom random, AtomicLong nextShipment) {
        this.client = client;
        this.data = data;
        this.spec = spec;
        this.random = random;
        this.nextShipment = nextShipment;
    }

    int request() {
        if (random.nextDouble() < spec.transferShare()) {
            return transfer();
        }
        int choice = random.nextInt(100);
        if (choice < SHIPMENT_PERCENT) {
            return write(Tollmere.SHIPMENTS, Stream.generate(this::shipmentWrite));
        }
        return choice < SHIPMENT_PERCENT + SCAN_PERCENT
                ? write(Tollmere.SCANS, Stream.generate(this::scan))
                : write(Tollmere.DEPOTS, Stream.generate(this::depotCount));
    }

    private int write(String collection, Stream<WriteModel<BsonDocument>> writes) {
        BulkWriteResult result = collection(collection)
                .bulkWrite(writes.limit(spec.batch()).toList(), new BulkWriteOptions().ordered(false));
        return result.getInsertedCount()
                + result.getModifiedCount()
                + result.getDeletedCount()
                + result.getUpserts().size();
    }

    private WriteModel<BsonDocument> shipmentWrite() {
        int choice = random.nextInt(100);
        if (choice < UPDATE_PERCENT) {
            return new UpdateOneModel<>(Filters.eq(data.shipmentId(hotShipment())), progress());
        }
        if (choice < UPDATE_PERCENT + BOOKING_PERCENT) {
            return book(nextShipment.getAndIncrement());
        }
        return choice < UPDATE_PERCENT + BOOKING_PERCENT + REPLACE_PERCENT
                ? book(hotShipment())
                : new DeleteOneModel<>(Filters.eq(data.shipmentId(random.nextLong(nextShipment.get()))));
    }

    private Bson progress() {
        int depot = random.nextInt(Tollmere.DEPOT_COUNT);
        return Updates.combine(
                Updates.set(
                        "status", ShipmentDocuments.STATUSES.get(random.nextInt(ShipmentDocuments.STATUSES.size()))),
                Updates.set("depot", depot),
                Updates.inc("revision", 1),
                Updates.pushEach("route", List.of(depot), new PushOptions().slice(-ROUTE_LENGTH)));
    }

    private WriteModel<BsonDocument> book(long number) {
        return new ReplaceOneModel<>(
                Filters.eq(data.shipmentId(number)),
                ShipmentDocuments.shipment(data, number),
                new ReplaceOptions().upsert(true));
    }

    private WriteModel<BsonDocument> scan() {
        return new InsertOneModel<>(
                new BsonDocument("shipment", data.shipmentId(hotShipment())).append("depot", depot()));
    }

    private WriteModel<BsonDocument> depotCount() {
        return new UpdateOneModel<>(Filters.eq(depot()), Updates.inc("handled", 1L));
    }

    /** Moves money between two accounts, which the hashed key usually puts on different shards. */
    private int transfer() {
        int payer = random.nextInt(Tollmere.ACCOUNT_COUNT);
        int payee = (payer + random.nextInt(1, Tollmere.ACCOUNT_COUNT)) % Tollmere.ACCOUNT_COUNT;
        int amount = random.nextInt(1, LARGEST_TRANSFER);
        BsonDocument receipt = new BsonDocument("from", new BsonInt32(payer))
                .append("to", new BsonInt32(payee))
                .append("amount", new BsonInt32(amount));
        try (ClientSession session = client.startSession()) {
            return session.withTransaction(
                    () -> {
                        collection(Tollmere.ACCOUNTS)
                                .updateOne(session, Filters.eq(payer), Updates.inc("balance", -amount));
                        collection(Tollmere.ACCOUNTS)
                                .updateOne(session, Filters.eq(payee), Updates.inc("balance", amount));
                        collection(Tollmere.TRANSFERS).insertOne(session, receipt);
                        return TRANSFER_WRITES;
                    },
                    AT_MAJORITY);
        }
    }

    private long hotShipment() {
        return ShipmentDocuments.zipf(random, data.shipments()) * SCATTER % data.shipments();
    }

    private BsonValue depot() {
        return new BsonInt32(random.nextInt(Tollmere.DEPOT_COUNT));
    }

    private MongoCollection<BsonDocument> collection(String name) {
        return client.getDatabase(Tollmere.DATABASE)
                .getCollection(name, BsonDocument.class)
                .withWriteConcern(WriteConcern.MAJORITY);
    }
}
