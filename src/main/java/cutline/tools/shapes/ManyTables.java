package cutline.tools.shapes;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.InsertManyOptions;
import com.mongodb.client.model.Sorts;
import cutline.lab.sandbox.Await;
import java.util.List;
import java.util.Objects;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.bson.types.MaxKey;
import org.bson.types.MinKey;
import org.bson.types.ObjectId;

/** Shapes of many collections or ranges, and little data. */
final class ManyTables {
    private static final int IN_A_DATABASE = 20;
    private static final int IN_A_ZONE = 20;

    private ManyTables() {}

    /** Each has four indexes. Their sizes follow a power law. */
    static void tenants(Shop shop, int count) {
        Shop.sideBySide(count, number -> {
            String db = "tenant" + number / IN_A_DATABASE;
            String name = "table" + number % IN_A_DATABASE;
            shop.index(db, name, "{customer: 1}", "{status: 1, at: 1}", "{weight: 1}");
            double rank = 1 + number * 7919L % count;
            fill(shop, db, name, (int) Math.min(5_000, 10 * Math.pow(count / rank, 0.8)));
        });
    }

    /** Each has 1 MB, which is too much to count as tiny. */
    static void departments(Shop shop, int count) {
        Shop.sideBySide(count, number -> {
            shop.index(Shop.DATABASE, "table" + number, "{customer: 1}", "{status: 1, at: 1}");
            fill(shop, Shop.DATABASE, "table" + number, 1_000);
        });
    }

    /** Each has one collection, and a view of it. */
    static void databases(Shop shop, int count) {
        Shop.sideBySide(count, number -> {
            String db = "customer" + number;
            shop.index(db, Shop.ORDERS, "{customer: 1}");
            fill(shop, db, Shop.ORDERS, 50);
            shop.database(db).createView("open", Shop.ORDERS, List.of(Aggregates.match(Filters.ne("status", 0))));
        });
    }

    /** Each customer's range of one collection is in the zone of one of two shards. */
    static void zones(Shop shop, int count) {
        MongoDatabase admin = shop.database("admin");
        String orders = Shop.DATABASE + "." + Shop.ORDERS;
        for (int shard = 0; shard < 2; shard++) {
            admin.runCommand(new Document("addShardToZone", "shard" + shard).append("zone", "zone" + shard));
        }
        shop.database("config")
                .getCollection("tags")
                .insertMany(OrderParts.list(
                        count,
                        number -> new Document("ns", orders)
                                .append("min", new Document("account", number))
                                .append("max", new Document("account", number + 1))
                                .append("tag", "zone" + number % 2)));
        admin.runCommand(new Document("shardCollection", orders).append("key", new Document("account", 1)));
        shop.insert(
                count * IN_A_ZONE, number -> new OrderParts(number).order(880).append("account", number / IN_A_ZONE));
    }

    /** Each is hashed over both shards. */
    static void sharded(Shop shop, int count) {
        Shop.sideBySide(count, number -> {
            String db = "db" + number % IN_A_DATABASE;
            String name = "table" + number;
            shop.shardByHash(db, name).index(db, name, "{customer: 1}");
            fill(shop, db, name, 50);
        });
    }

    /** They alternate between two shards. Moving so many would take hours, so the empty collection's table is written directly. */
    static void ranges(Shop shop, int count) {
        shop.shardByHash(Shop.DATABASE, Shop.ORDERS);
        MongoDatabase config = shop.database("config");
        Document collection = Objects.requireNonNull(config.getCollection("collections")
                .find(Filters.eq("_id", Shop.DATABASE + "." + Shop.ORDERS))
                .first());
        Document its = new Document("uuid", collection.get("uuid"));
        MongoCollection<Document> chunks = config.getCollection("chunks");
        Document newest = Objects.requireNonNull(
                chunks.find(its).sort(Sorts.descending("lastmod")).first());
        chunks.deleteMany(its);
        Shop.inBatches(count, number -> range(newest, number, count), chunks::insertMany);
        shop.database("admin").runCommand(new Document("flushRouterConfig", 1));
        // An insert gives up while the shards are still reading so many.
        Await.until("the shards to know the ranges", () -> shop.orders().countDocuments() == 0);
        Shop.inBatches(
                count,
                number -> new OrderParts(number).order(90),
                some -> shop.orders().insertMany(some, new InsertManyOptions().ordered(false)));
    }

    private static Document range(Document model, int number, int count) {
        String shard = "shard" + number % 2;
        Document since = new Document("validAfter", model.get("onCurrentShardSince")).append("shard", shard);
        return new Document(model)
                .append("_id", new ObjectId())
                .append("min", bound(number, count))
                .append("max", bound(number + 1, count))
                .append("shard", shard)
                .append(
                        "lastmod",
                        new BsonTimestamp(
                                model.get("lastmod", BsonTimestamp.class).getTime() + 1, number))
                .append("history", List.of(since));
    }

    private static Document bound(int number, int count) {
        if (number == 0 || number == count) {
            return new Document("_id", number == 0 ? new MinKey() : new MaxKey());
        }
        return new Document("_id", Long.MIN_VALUE + number * Long.divideUnsigned(-1, count));
    }

    private static void fill(Shop shop, String db, String name, int count) {
        shop.database(db)
                .getCollection(name)
                .insertMany(OrderParts.list(count, number -> new OrderParts(number).order(880)));
    }
}
