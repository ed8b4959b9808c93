package cutline.checker.record;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bson.Document;

/** The documents that a bad deploy spoils. */
public final class Order {
    public static final int COUNT = 9_600;
    /** The shard key. */
    public static final String ZONE = "zone";

    public static final int ZONES = 100;
    public static final int ZONE_WIDTH = 1_000_000;
    public static final String PRICE = "price";
    /** Only the damage removes it, so it must come back in its place. */
    public static final String LABEL = "label";

    public static final String STOCK = "stock";
    public static final String COLOUR = "spec.colour";
    public static final String SIZE = "spec.size";
    /** Every good update appends its id, so a lost one shows for ever. */
    public static final String TRAIL = "trail";

    /** Among the orders that have a writer. */
    private static final int MISSING_SPACING = 104;

    private Order() {}

    /** The bad deploy inserts these. */
    public static boolean isMissingAtFirst(int number) {
        return number % MISSING_SPACING == 0;
    }

    /** No write ever sets one of these values again. */
    public static Document first(int number) {
        return new Document("_id", number)
                .append(Seen.NUMBER, number)
                .append(ZONE, number / 3 % ZONES * ZONE_WIDTH)
                .append(PRICE, -1)
                .append(LABEL, "order " + number)
                .append(STOCK, 0)
                .append("spec", new Document("colour", -1).append("size", -1))
                .append(TRAIL, List.of());
    }

    /** By dotted path, in the document's order. */
    public static Map<String, Object> fields(Document document) {
        Map<String, Object> fields = new LinkedHashMap<>();
        document.forEach((name, value) -> {
            if (value instanceof Document inner) {
                fields(inner).forEach((path, leaf) -> fields.put(name + "." + path, leaf));
            } else {
                fields.put(name, value);
            }
        });
        return fields;
    }
}
