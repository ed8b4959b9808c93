package cutline.lab.load;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;

/** Makes Tollmere's documents. Words and a tenth of random bytes make them compress about as real records do. */
public final class ShipmentDocuments {
    static final List<String> STATUSES =
            List.of("booked", "collected", "in transit", "at depot", "out for delivery", "delivered");

    private static final int FIXED_BYTES = 400;
    private static final int RANDOM_SHARE = 10;
    private static final int CUSTOMERS = 50_000;
    private static final int ITEMS = 3;
    private static final int VOCABULARY = 2_000;
    private static final long SEED_SPREAD = 0x9E37_79B9_7F4A_7C15L;
    private static final List<String> WORDS = IntStream.range(0, VOCABULARY)
            .mapToObj(ShipmentDocuments::inventWord)
            .toList();

    private ShipmentDocuments() {}

    public static BsonDocument shipment(Tollmere data, long number) {
        SplittableRandom random = new SplittableRandom(
                new SplittableRandom(data.seed()).nextLong() ^ Long.rotateLeft(number * SEED_SPREAD, 1));
        byte[] label = new byte[data.shipmentBytes() / RANDOM_SHARE];
        random.nextBytes(label);
        BsonDocument shipment = new BsonDocument("_id", data.shipmentId(number))
                .append("tracking", new BsonString("TM" + Long.toHexString(random.nextLong())))
                .append("customer", new BsonInt32(random.nextInt(CUSTOMERS)))
                .append("status", new BsonString(STATUSES.get(random.nextInt(STATUSES.size()))))
                .append("depot", new BsonInt32(random.nextInt(Tollmere.DEPOT_COUNT)))
                .append("bookedAt", new BsonDateTime((Tollmere.FOUNDED_SECONDS + number) * 1_000))
                .append("weightKg", new BsonDouble(random.nextInt(1, 300) / 10.0))
                .append("revision", new BsonInt32(0))
                .append("to", new BsonDocument("name", words(random, 14)).append("street", words(random, 20)))
                .append(
                        "items",
                        new BsonArray(IntStream.range(0, ITEMS)
                                .mapToObj(_ -> item(random))
                                .toList()))
                .append("route", new BsonArray())
                .append("label", new BsonBinary(label));
        IntStream.range(0, data.extraIndexes())
                .forEach(i -> shipment.append(extraField(i), new BsonInt32(random.nextInt())));
        return shipment.append("notes", words(random, data.shipmentBytes() - FIXED_BYTES - label.length));
    }

    /** The word of that rank in the shipments' text. */
    public static String word(int rank) {
        return WORDS.get(rank);
    }

    static String extraField(int index) {
        return "tag" + index;
    }

    static BsonDocument account(int number) {
        return new BsonDocument("_id", new BsonInt32(number))
                .append("balance", new BsonInt64(Tollmere.OPENING_BALANCE));
    }

    static BsonDocument depot(int number) {
        return new BsonDocument("_id", new BsonInt32(number))
                .append("code", new BsonString("D" + number))
                .append("town", new BsonString(WORDS.get(number)))
                .append("handled", new BsonInt64(0));
    }

    private static BsonDocument item(SplittableRandom random) {
        return new BsonDocument("sku", words(random, 1)).append("count", new BsonInt32(random.nextInt(1, 10)));
    }

    private static BsonString words(SplittableRandom random, int leastChars) {
        StringBuilder text = new StringBuilder();
        while (text.length() < leastChars) {
            text.append(text.isEmpty() ? "" : " ").append(WORDS.get(zipf(random, VOCABULARY)));
        }
        return new BsonString(text.toString());
    }

    /** A rank below {@code count}, where rank k comes up about 1/(k+1) as often as rank 0. */
    public static int zipf(SplittableRandom random, int count) {
        return Math.min(count, (int) Math.pow(count + 1.0, random.nextDouble())) - 1;
    }

    private static String inventWord(int number) {
        SplittableRandom random = new SplittableRandom(number);
        StringBuilder word = new StringBuilder();
        random.ints(random.nextInt(3, 10), 'a', 'z' + 1).forEach(word::appendCodePoint);
        return word.toString();
    }
}
