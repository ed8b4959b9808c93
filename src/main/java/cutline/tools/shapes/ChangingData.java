package cutline.tools.shapes;

import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.Updates;
import java.util.List;
import org.bson.Document;
import org.bson.conversions.Bson;

/** Shapes whose log is awkward. Each has a step before the full backup and one after it. */
final class ChangingData {
    private static final int LIVE_JOBS = 4_000;
    private static final int REWRITES = 3;
    private static final int UPDATES_OF_A_SMALL_DOCUMENT = 10;
    private static final int PUSHES_TO_AN_ARRAY = 2_000;
    private static final int COUNTERS = 5_000;
    private static final int SENSORS = 1_000;

    private ChangingData() {}

    static void oneOrder(Shop shop, int unused) {
        shop.orders().insertOne(new OrderParts(0).order(100));
    }

    /** Jobs of 1 KB come and go, and only the last few stay. */
    static void passJobs(Shop shop, int count) {
        for (int first = 1; first <= count; first += LIVE_JOBS) {
            int from = first;
            Shop.sideBySide(
                    4,
                    part -> shop.orders()
                            .insertMany(OrderParts.list(
                                    LIVE_JOBS / 4,
                                    job -> new OrderParts(from + part * LIVE_JOBS / 4 + job).order(880))));
            shop.orders().deleteMany(Filters.and(Filters.gte("_id", from - LIVE_JOBS), Filters.lt("_id", from)));
        }
    }

    /** Seven tenths, as expiry does to ascending ids. */
    static void deleteOldest(Shop shop, int count) {
        int tenth = count / 10;
        Shop.sideBySide(
                7,
                part -> shop.orders()
                        .deleteMany(
                                Filters.and(Filters.gte("_id", part * tenth), Filters.lt("_id", (part + 1) * tenth))));
    }

    /** A report is made anew several times, so most of the log is of collections that are gone. */
    static void rewriteByOut(Shop shop, int unused) {
        for (int time = 0; time < REWRITES; time++) {
            shop.orders().aggregate(List.of(Aggregates.out("report"))).toCollection();
        }
    }

    static void smallCounters(Shop shop, int updates) {
        shop.insert(Math.ceilDiv(updates, UPDATES_OF_A_SMALL_DOCUMENT), number -> new OrderParts(number).order(100));
    }

    static void incrementEach(Shop shop, int updates) {
        int documents = Math.ceilDiv(updates, UPDATES_OF_A_SMALL_DOCUMENT);
        shop.update(updates, number -> update(number % documents, Updates.inc("n", 1)));
    }

    static void emptyArrays(Shop shop, int updates) {
        shop.insert(
                Math.ceilDiv(updates, PUSHES_TO_AN_ARRAY),
                number -> new OrderParts(number).order(10).append("scans", List.of()));
    }

    static void pushScans(Shop shop, int updates) {
        int documents = Math.ceilDiv(updates, PUSHES_TO_AN_ARRAY);
        shop.update(
                updates,
                number -> update(
                        number % documents,
                        Updates.combine(Updates.push("scans", new OrderParts(number).scan()), Updates.inc("n", 1))));
    }

    static void incrementOne(Shop shop, int updates) {
        shop.update(updates, _ -> update(0, Updates.inc("n", 1)));
    }

    static void manyCounters(Shop shop, int unused) {
        Document counters = new Document();
        for (int counter = 0; counter < COUNTERS; counter++) {
            counters.put("k" + counter, 0);
        }
        shop.orders().insertOne(new Document("_id", 0).append("by", counters));
    }

    static void incrementAny(Shop shop, int updates) {
        shop.update(updates, number -> update(0, Updates.inc("by.k" + new OrderParts(number).below(COUNTERS), 1)));
    }

    static void firstReadings(Shop shop, int count) {
        shop.create("{timeseries: {timeField: 'at', metaField: 'sensor', granularity: 'seconds'}}")
                .insert(count, ChangingData::reading);
    }

    static void laterReadings(Shop shop, int count) {
        shop.insert(count, number -> reading(count + number));
    }

    private static Document reading(int number) {
        OrderParts parts = new OrderParts(number);
        return new Document("sensor", number % SENSORS)
                .append("at", OrderParts.at(number / SENSORS * 10_000L))
                .append("temperature", parts.below(400) / 10.0)
                .append("speed", parts.below(120));
    }

    private static UpdateOneModel<Document> update(int id, Bson change) {
        return new UpdateOneModel<>(Filters.eq("_id", id), change);
    }
}
