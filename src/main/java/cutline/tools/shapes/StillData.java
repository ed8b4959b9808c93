package cutline.tools.shapes;

import com.mongodb.client.gridfs.GridFSBuckets;
import java.io.ByteArrayInputStream;
import java.util.List;
import org.bson.BsonBinarySubType;
import org.bson.Document;
import org.bson.types.Binary;

/** Shapes of documents and collections, with few indexes and no later writes. */
final class StillData {
    private static final int LARGE_BYTES = 5_000_000;
    private static final long DAY_MILLIS = 86_400_000;

    private StillData() {}

    static void plain(Shop shop, int count) {
        shop.insert(count, number -> new OrderParts(number).order(880)).indexAsUsualAnd();
    }

    /** Of 200 bytes. */
    static void hashedUuids(Shop shop, int count) {
        shop.shardByHash(Shop.DATABASE, Shop.ORDERS)
                .insert(count, number -> {
                    OrderParts parts = new OrderParts(number);
                    return parts.order(90).append("_id", new Binary(BsonBinarySubType.UUID_STANDARD, parts.noise(16)));
                })
                .indexAsUsualAnd();
    }

    /** Of 33 bytes, as in a table of links. */
    static void slivers(Shop shop, int count) {
        shop.insert(
                        count,
                        number -> new Document("_id", number)
                                .append("from", new OrderParts(number).below(count))
                                .append("to", number / 7))
                .index(Shop.DATABASE, Shop.ORDERS, "{from: 1, to: 1}");
    }

    /** Each is 20 levels deep, and every other level is an array. The innermost field is indexed. */
    static void nested(Shop shop, int count) {
        shop.insert(count, number -> {
                    OrderParts parts = new OrderParts(number);
                    Object inner = parts.below(count);
                    for (int level = 0; level < 10; level++) {
                        inner = List.of(new Document("part", inner).append("label", "level " + parts.below(100)));
                    }
                    return parts.order(400).append("part", inner);
                })
                .indexAsUsualAnd("{'part%s': 1}".formatted(".part".repeat(10)));
    }

    static void large(Shop shop, int count) {
        shop.insert(count, number -> {
                    OrderParts parts = new OrderParts(number);
                    return parts.order(LARGE_BYTES / 2).append("photo", parts.noise(LARGE_BYTES / 2));
                })
                .indexAsUsualAnd();
    }

    static void gridFs(Shop shop, int count) {
        Shop.sideBySide(
                count,
                number -> GridFSBuckets.create(shop.client().getDatabase(Shop.DATABASE))
                        .uploadFromStream(
                                "file" + number, new ByteArrayInputStream(new OrderParts(number).noise(LARGE_BYTES))));
    }

    /** Each has 1,500 fields, and the last 13 are indexed. */
    static void wide(Shop shop, int count) {
        shop.insert(count, number -> {
                    OrderParts parts = new OrderParts(number);
                    Document order = parts.order(10);
                    for (int field = 1_500; field > 0; field--) {
                        order.append("col" + field, parts.below(100));
                    }
                    return order;
                })
                .indexAsUsualAnd(OrderParts.list(13, field -> "{col%d: 1}".formatted(field + 1))
                        .toArray(String[]::new));
    }

    /** An id is a document with a tenant and a path of 300 characters, in no order. */
    static void pathsForIds(Shop shop, int count) {
        shop.insert(count, number -> {
                    OrderParts parts = new OrderParts(number);
                    Document id =
                            new Document("tenant", parts.below(100)).append("path", parts.prose(280) + parts.code());
                    return parts.order(550).append("_id", id);
                })
                .indexAsUsualAnd();
    }

    /** Its ids are in another order than its documents. */
    static void capped(Shop shop, int count) {
        shop.create("{capped: true, size: %d}".formatted(count * 2_000L))
                .insert(count, number -> {
                    OrderParts parts = new OrderParts(number);
                    return parts.order(860).append("_id", parts.code());
                })
                .indexAsUsualAnd();
    }

    static void clustered(Shop shop, int count) {
        plain(shop.create("{clusteredIndex: {key: {_id: 1}, unique: true}}"), count);
    }

    /** Sessions of 200 bytes under a TTL index. The times of half have passed, and the index keeps them a little longer. */
    static void halfExpired(Shop shop, int count) {
        long now = System.currentTimeMillis() - OrderParts.at(0).toInstant().toEpochMilli();
        shop.insert(
                        count,
                        number -> new OrderParts(number)
                                .order(80)
                                .append("until", OrderParts.at(now + (number % 2 == 0 ? DAY_MILLIS : -DAY_MILLIS))))
                .index(Shop.DATABASE, Shop.ORDERS, "{key: {until: 1}, expireAfterSeconds: 200000}");
    }
}
