package cutline.tools.shapes;

import static cutline.tools.shapes.OrderParts.list;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import org.bson.Document;
import org.bson.types.Decimal128;

/** Shapes whose indexes are awkward. Documents have about 1 KB unless more is said. */
final class IndexedData {
    private static final int OWN_FIELD_NAMES = 60_000;

    private IndexedData() {}

    /** Four are on arrays, and two are unique. */
    static void fifteenIndexes(Shop shop, int count) {
        fill(
                        shop,
                        count,
                        parts -> parts.order(150)
                                .append("ref", parts.code())
                                .append("serial", parts.code())
                                .append("tags", list(8, _ -> parts.word()))
                                .append("scans", parts.scans(7)))
                .indexAsUsualAnd(
                        "{key: {ref: 1}, unique: true}",
                        "{key: {customer: 1, serial: 1}, unique: true}",
                        "{at: -1}",
                        "{weight: 1}",
                        "{status: 1, weight: 1}",
                        "{customer: 1, at: -1}",
                        "{serial: 1}",
                        "{n: 1, status: 1}",
                        "{tags: 1}",
                        "{'scans.depot': 1, 'scans.at': 1}",
                        "{'scans.by': 1}",
                        "{customer: 1, 'scans.code': 1}");
    }

    /** Each has 30 prices. One has 5 both as an int and as a long. */
    static void oneMixedArray(Shop shop, int count) {
        fill(shop, count, parts -> parts.order(550).append("prices", list(30, _ -> parts.below(100_000) + 0.5)));
        shop.orders().insertOne(new OrderParts(count).order(550).append("prices", List.of(5L, 5)));
        shop.indexAsUsualAnd("{prices: 1}");
    }

    /** Each has 2,000 scans, or 200 KB. */
    static void longArrays(Shop shop, int count) {
        fill(shop, count, parts -> parts.order(10).append("scans", parts.scans(2_000)))
                .indexAsUsualAnd("{'scans.depot': 1, 'scans.at': 1}");
    }

    /** The only document with an array in the indexed field has 70 KB. */
    static void oneLargeArray(Shop shop, int count) {
        fill(shop, count, parts -> parts.order(850).append("ref", parts.code()));
        shop.orders().insertOne(new OrderParts(count).order(70_000).append("ref", List.of("a", "b")));
        shop.indexAsUsualAnd("{ref: 1}");
    }

    static void wildcard(Shop shop, int count) {
        fill(shop, count, parts -> parts.order(150).append("scans", parts.scans(8)))
                .indexAsUsualAnd("{'$**': 1}");
    }

    /** Each has a short array under four of many names. */
    static void ownFields(Shop shop, int count) {
        fill(shop, count, parts -> {
                    Document own = new Document();
                    for (int field = 0; field < 4; field++) {
                        own.put(
                                "customer_field_" + parts.below(OWN_FIELD_NAMES),
                                List.of(parts.word(), parts.below(100)));
                    }
                    return parts.order(650).append("own", own);
                })
                .indexAsUsualAnd("{'own.$**': 1}");
    }

    static void prose(Shop shop, int count) {
        fill(shop, count, parts -> parts.order(880)).indexAsUsualAnd("{note: 'text'}");
    }

    static void trackingNumbers(Shop shop, int count) {
        fill(
                        shop,
                        count,
                        parts -> parts.order(0)
                                .append(
                                        "note",
                                        String.join(
                                                " ",
                                                list(
                                                        25,
                                                        _ -> parts.prose(19) + "TL"
                                                                + parts.code().substring(0, 10)))))
                .indexAsUsualAnd("{note: 'text'}");
    }

    /** A third are in Russian, a third in Chinese, and a third in English with an emoji. */
    static void otherLanguages(Shop shop, int count) {
        fill(shop, count, parts -> switch (parts.below(3)) {
                    case 0 -> parts.order(0).append("note", parts.russian(470)).append("language", "russian");
                    case 1 -> parts.order(0).append("note", parts.chinese(28)).append("language", "none");
                    default ->
                        parts.order(0).append("note", parts.prose(870) + Character.toString(0x1F600 + parts.below(60)));
                })
                .indexAsUsualAnd("{note: 'text'}");
    }

    static void points(Shop shop, int count) {
        fill(shop, count, parts -> parts.order(800).append("where", geoJson("Point", parts.place())))
                .indexAsUsualAnd("{where: '2dsphere'}");
    }

    static void lines(Shop shop, int count) {
        fill(shop, count, parts -> parts.order(550).append("where", geoJson("LineString", parts.route())))
                .indexAsUsualAnd("{where: '2dsphere'}");
    }

    /** The collection ignores case, so every string in an index is collated. Its ids and addresses occur once. */
    static void collated(Shop shop, int count) {
        fill(
                        shop.create("{collation: {locale: 'de', strength: 2}}"),
                        count,
                        parts -> parts.order(780)
                                .append("_id", "order-" + parts.code())
                                .append("email", parts.word() + "." + parts.code() + "@example.org")
                                .append("name", parts.word() + " Mü" + parts.word()))
                .indexAsUsualAnd("{key: {email: 1}, unique: true}", "{name: 1}");
    }

    static void partial(Shop shop, int count) {
        fill(shop, count, parts -> parts.order(840).append("tags", list(3, _ -> "t" + parts.below(20))))
                .indexAsUsualAnd(
                        "{key: {at: 1}, partialFilterExpression: {weight: {$gt: 30}}}",
                        "{key: {weight: 1}, partialFilterExpression: {tags: {$in: ['t1', 't2']}, note: {$type: 'string'}}}",
                        "{key: {n: 1}, partialFilterExpression: {$or: [{customer: {$lt: 1000}}, {note: {$gte: 'x'}}]}}");
    }

    /** A total and five prices, of which some are equal but for their zeros. */
    static void decimals(Shop shop, int count) {
        fill(
                        shop,
                        count,
                        parts -> parts.order(750)
                                .append("total", new Decimal128(BigDecimal.valueOf(parts.below(10_000_000), 2)))
                                .append("prices", list(5, _ -> price(parts))))
                .indexAsUsualAnd("{total: 1}", "{prices: 1}");
    }

    private static Decimal128 price(OrderParts parts) {
        return new Decimal128(BigDecimal.valueOf(parts.below(100), 1).setScale(1 + parts.below(2)));
    }

    private static Document geoJson(String type, List<?> coordinates) {
        return new Document("type", type).append("coordinates", coordinates);
    }

    private static Shop fill(Shop shop, int count, Function<OrderParts, Document> document) {
        return shop.insert(count, number -> document.apply(new OrderParts(number)));
    }
}
