package cutline.checker.act;

import com.mongodb.MongoException;
import com.mongodb.client.MongoCollection;
import cutline.checker.Dice;
import cutline.checker.record.Order;
import cutline.checker.record.OrderWrite;
import cutline.checker.record.OrderWrite.Kind;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.bson.Document;

/** One client of the orders. No other client writes its {@code own}, so only an undo races with it. */
record OrderWriter(
        MongoCollection<Document> orders,
        List<Integer> own,
        AtomicInteger ids,
        Consumer<OrderWrite> record,
        Dice dice) {
    static final int COUNT = 8;
    /** One order in so many has a writer. The rest make the undo last long enough to meet a fault. */
    static final int SPACING = 8;

    static final int BAD_STOCK = 1_000_000;

    static List<Integer> ordersOf(int writer) {
        return IntStream.iterate(writer * SPACING, order -> order < Order.COUNT, order -> order + COUNT * SPACING)
                .boxed()
                .toList();
    }

    static Document change(int id, Kind kind, Map<String, Integer> sets, int adds) {
        Document change = kind == Kind.UPDATE
                ? new Document("$push", new Document(Order.TRAIL, id))
                : new Document("$unset", new Document(Order.LABEL, 1));
        return change.append("$set", new Document(sets)).append("$inc", new Document(Order.STOCK, adds));
    }

    void writeWell() {
        int id = ids.incrementAndGet();
        int order = dice.pick(own);
        if (dice.oneIn(100)) {
            send(id, order, Kind.DELETE, Map.of(), 0);
            return;
        }
        switch (dice.below(12)) {
            case 0 -> send(id, order, Kind.UPDATE, Map.of(Order.PRICE, id), 0);
            case 1 -> send(id, order, Kind.UPDATE, Map.of(Order.COLOUR, id), 0);
            case 2 -> send(id, order, Kind.UPDATE, Map.of(Order.ZONE, anyZone(id)), 0);
            case 3, 4, 5 -> send(id, order, Kind.UPDATE, Map.of(Order.SIZE, id), 1 + dice.below(9));
            default -> send(id, order, Kind.UPDATE, Map.of(Order.SIZE, id), 0);
        }
    }

    /** {@code mayDelete} must be false if a filter is to describe the damage. */
    void spoil(int order, boolean mayDelete) {
        int id = ids.incrementAndGet();
        Map<String, Integer> sets = new HashMap<>(Map.of(Order.PRICE, 0));
        if (dice.oneIn(2)) {
            sets.put(Order.COLOUR, id);
        }
        if (dice.oneIn(6)) {
            sets.put(Order.ZONE, anyZone(id));
        }
        if (mayDelete && dice.oneIn(5)) {
            send(id, order, Kind.BAD_DELETE, Map.of(), 0);
        } else {
            send(id, order, Kind.BAD_UPDATE, sets, dice.oneIn(4) ? 0 : BAD_STOCK);
        }
    }

    void insertWrongly(int order) {
        Document document = Order.first(order);
        document.put(Order.PRICE, 0);
        attempt(
                ids.incrementAndGet(),
                order,
                Kind.BAD_INSERT,
                Map.of(Order.PRICE, 0),
                0,
                () -> orders.insertOne(document).wasAcknowledged());
    }

    /** It names the shard key, as a write that goes to every shard can miss a moving document, or meet it twice. */
    private void send(int id, int order, Kind kind, Map<String, Integer> sets, int adds) {
        Document filter = new Document("_id", order);
        try {
            Document seen = orders.find(filter).first();
            if (seen == null) {
                return;
            }
            filter.append(Order.ZONE, seen.get(Order.ZONE));
        } catch (MongoException _) {
            return;
        }
        attempt(
                id,
                order,
                kind,
                sets,
                adds,
                () -> (kind == Kind.DELETE || kind == Kind.BAD_DELETE)
                        ? orders.deleteOne(filter).getDeletedCount() > 0
                        : orders.updateOne(filter, change(id, kind, sets, adds)).getMatchedCount() > 0);
    }

    private void attempt(int id, int order, Kind kind, Map<String, Integer> sets, int adds, BooleanSupplier matches) {
        try {
            if (matches.getAsBoolean()) {
                record.accept(new OrderWrite(id, order, kind, sets, adds, true, Instant.now()));
            }
        } catch (MongoException _) {
            record.accept(new OrderWrite(id, order, kind, sets, adds, false, Instant.now()));
        }
    }

    private int anyZone(int id) {
        return dice.below(Order.ZONES) * Order.ZONE_WIDTH + id;
    }
}
