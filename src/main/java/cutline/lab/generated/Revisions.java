package cutline.lab.generated;

import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;

/** What the updates of a generated shipment log, and what they make of it. The second is known without folding the first. */
final class Revisions {
    private static final int ROUTE_STOPS = 5;
    private static final int MOST_GROWTH_BYTES = 64;
    private static final List<String> STATUSES = List.of("booked", "collected", "in transit", "at depot", "delivered");

    private Revisions() {}

    /** The body of the write's version. {@code whole} makes the document, if that is logged. */
    static byte[] logged(DrawnWrites.Write write, Supplier<byte[]> whole) {
        return switch (write.kind()) {
            case DELETE -> new byte[0];
            case DIFF -> RawDocument.of(diff(write.number(), write.revision())).copy();
            default -> whole.get();
        };
    }

    /** A shipment that has the updated fields already, after so many updates. */
    static byte[] after(byte[] shipment, int number, int revision) {
        if (revision == 0) {
            return shipment;
        }
        RawDocument updated = RawDocument.of(updatedFields(number, revision).append("route", route(number, revision)));
        BsonOutput out = new BsonOutput(shipment.length + MOST_GROWTH_BYTES);
        int start = out.startDocument();
        for (Field old : RawDocument.of(shipment)) {
            Field changed = updated.find(Arrays.copyOfRange(shipment, old.start() + 1, old.valueStart() - 1));
            Field field = changed == null ? old : changed;
            out.put(field.bytes(), field.start(), field.end());
        }
        out.endDocument(start);
        return out.toBytes();
    }

    /** A push to the route is logged as an array's diff until the route is full, and then as a new route. */
    private static BsonDocument diff(int number, int revision) {
        BsonDocument updated = updatedFields(number, revision);
        return revision > ROUTE_STOPS
                ? Fields.of("u", updated.append("route", route(number, revision)))
                : Fields.of(
                        "u", updated, "sroute", Fields.of("a", true, "u" + (revision - 1), depot(number, revision)));
    }

    private static BsonDocument updatedFields(int number, int revision) {
        BsonInt32 depot = depot(number, revision);
        return new BsonDocument("status", new BsonString(STATUSES.get(depot.getValue() % STATUSES.size())))
                .append("depot", depot)
                .append("revision", new BsonInt32(revision));
    }

    private static BsonArray route(int number, int revision) {
        List<BsonInt32> stops = new ArrayList<>(ROUTE_STOPS);
        for (int stop = Math.max(1, revision - ROUTE_STOPS + 1); stop <= revision; stop++) {
            stops.add(depot(number, stop));
        }
        return new BsonArray(stops);
    }

    private static BsonInt32 depot(int number, int revision) {
        return new BsonInt32(new SplittableRandom((long) number << 32 | revision).nextInt(40));
    }
}
