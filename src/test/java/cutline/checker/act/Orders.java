package cutline.checker.act;

import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.record.History;
import cutline.checker.record.Names;
import cutline.checker.record.Order;
import cutline.checker.record.OrderWrite;
import cutline.checker.record.OrderWrite.Kind;
import cutline.checker.record.Seen;
import cutline.lab.sandbox.Await;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.bson.Document;
import org.bson.conversions.Bson;

/** A collection of orders with its clients, for one bad deploy. */
final class Orders {
    private static final int CHUNKS = 10;
    private static final Bson WITHOUT_WRITER = Filters.not(Filters.mod(Seen.NUMBER, OrderWriter.SPACING, 0));

    private final Database database;
    private final History history;
    private final Dice dice;
    private final MongoCollection<Document> collection;
    private final AtomicInteger ids = new AtomicInteger();
    private final Queue<OrderWrite> writes = new ConcurrentLinkedQueue<>();

    Orders(Database database, History history, Dice dice) {
        this.database = database;
        this.history = history;
        this.dice = dice;
        this.collection = database.collection(Names.ORDERS).withReadConcern(ReadConcern.MAJORITY);
    }

    void create() {
        List<Document> first = IntStream.range(0, Order.COUNT)
                .filter(order -> !Order.isMissingAtFirst(order))
                .mapToObj(Order::first)
                .toList();
        Await.until("the orders to be made", Terminal.PATIENCE, () -> {
            collection.drop();
            database.admin(new Document("shardCollection", Names.ORDERS).append("key", new Document(Order.ZONE, 1)));
            List<String> shards = database.shards();
            for (int i = shards.size() - 1; i >= 0; i--) {
                moveChunk(i * CHUNKS / shards.size(), shards.get(i));
            }
            return collection.insertMany(first).wasAcknowledged();
        });
    }

    /** Good writes and chunk moves go on while {@code meanwhile} runs, and have all been answered on return. */
    void amidWrites(Runnable meanwhile) {
        try (Loops loops = new Loops()) {
            writers().forEach(writer -> loops.repeat(() -> Clients.BETWEEN_WRITES, writer::writeWell));
            Dice moves = dice.split();
            loops.repeat(() -> moves.seconds(0, 6), () -> {
                try {
                    moveChunk(moves.below(CHUNKS), moves.pick(database.shards()));
                } catch (MongoException e) {
                    history.note("a move of orders failed: " + e.getMessage());
                }
            });
            meanwhile.run();
        }
    }

    /** Without good writes among it the damage also deletes, as a span alone then describes it. */
    void spoil(boolean amongGoodWrites) {
        List<CompletableFuture<Void>> running = writers().stream()
                .map(writer ->
                        CompletableFuture.runAsync(() -> spoil(writer, amongGoodWrites), Thread::startVirtualThread))
                .toList();
        spoilThoseWithoutWriter();
        running.forEach(CompletableFuture::join);
    }

    /** Only an undo can make this so. */
    boolean isRepairBegun() {
        try {
            return collection
                            .find(Filters.and(WITHOUT_WRITER, Filters.ne(Order.PRICE, 0)))
                            .first()
                    != null;
        } catch (MongoException _) {
            return false;
        }
    }

    List<Document> read() {
        return Await.value("the orders", () -> Optional.of(collection.find().into(new ArrayList<>())));
    }

    List<OrderWrite> writes() {
        return List.copyOf(writes);
    }

    private static void spoil(OrderWriter writer, boolean amongGoodWrites) {
        for (int order : writer.dice().shuffled(writer.own())) {
            if (Order.isMissingAtFirst(order)) {
                writer.insertWrongly(order);
            } else if (!writer.dice().oneIn(4)) {
                writer.spoil(order, !amongGoodWrites);
            }
            if (amongGoodWrites && writer.dice().oneIn(2)) {
                writer.writeWell();
            }
        }
    }

    private void spoilThoseWithoutWriter() {
        int id = ids.incrementAndGet();
        Map<String, Integer> sets = Map.of(Order.PRICE, 0);
        Bson unspoiled = Filters.and(WITHOUT_WRITER, Filters.ne(Order.PRICE, 0));
        Await.until("the bad deploy to end", Terminal.PATIENCE, () -> {
            collection.updateMany(unspoiled, OrderWriter.change(id, Kind.BAD_UPDATE, sets, OrderWriter.BAD_STOCK));
            return collection.find(unspoiled).first() == null;
        });
        IntStream.range(0, Order.COUNT)
                .filter(order -> order % OrderWriter.SPACING != 0)
                .forEach(order -> writes.add(
                        new OrderWrite(id, order, Kind.BAD_UPDATE, sets, OrderWriter.BAD_STOCK, true, Instant.now())));
    }

    private List<OrderWriter> writers() {
        return IntStream.range(0, OrderWriter.COUNT)
                .mapToObj(number -> new OrderWriter(
                        collection,
                        OrderWriter.ordersOf(number),
                        ids,
                        write -> writes.add(history.add(write)),
                        dice.split()))
                .toList();
    }

    private void moveChunk(int chunk, String shard) {
        database.admin(new Document("moveRange", Names.ORDERS)
                .append("min", new Document(Order.ZONE, chunk * Order.ZONES / CHUNKS * Order.ZONE_WIDTH))
                .append("toShard", shard));
    }
}
