package cutline.undo;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * One document's states, drawn from a seed: the first, one after each of {@link #IN_SPAN} writes, and one after each of
 * {@link #LATER} more. A write may change nothing, and null is an absent document. Its shard key is {@code k}, 0 or 1.
 */
record RandomHistory(int id, List<@Nullable BsonDocument> states) {
    static final int IN_SPAN = 3;
    static final int LATER = 3;

    static RandomHistory draw(int id) {
        Random random = new Random(id * 0x9E3779B97F4A7C15L);
        List<@Nullable BsonDocument> states = new ArrayList<>();
        states.add(random.nextInt(8) == 0 ? null : fresh(id, random));
        for (int step = 0; step < IN_SPAN + LATER; step++) {
            states.add(next(id, states.getLast(), random));
        }
        return new RandomHistory(id, states);
    }

    /** One history for each document under the id. An insert continues the last one that was deleted with its shard key. */
    List<RandomHistory> byDocument() {
        List<List<@Nullable BsonDocument>> documents = new ArrayList<>();
        Map<BsonValue, Integer> deletedWith = new HashMap<>();
        int current = 0;
        for (int step = 0; step < states.size(); step++) {
            BsonDocument before = step == 0 ? null : states.get(step - 1);
            BsonDocument state = states.get(step);
            if (state != null) {
                if (before == null) {
                    current = Objects.requireNonNullElse(deletedWith.remove(state.get("k")), documents.size());
                }
                if (current == documents.size()) {
                    documents.add(new ArrayList<>(Collections.nCopies(states.size(), null)));
                }
                documents.get(current).set(step, state);
            } else if (before != null) {
                deletedWith.put(before.get("k"), current);
            }
        }
        return documents.stream().map(own -> new RandomHistory(id, own)).toList();
    }

    private static BsonDocument fresh(int id, Random random) {
        return BsonDocument.parse("""
                {_id: %d, k: %d, price: %d, name: 'n', count: 5, fee: {cents: 7, unit: 'EUR', tax: {rate: 1}},
                 tags: ['a', 'b'], items: [{sku: 'p', qty: 1}, {sku: 'q', qty: 2}]}
                """.formatted(id, random.nextInt(2), random.nextInt(10)));
    }

    private static @Nullable BsonDocument next(int id, @Nullable BsonDocument before, Random random) {
        if (before == null) {
            return random.nextInt(3) == 0 ? fresh(id, random) : null;
        }
        if (random.nextInt(20) == 0) {
            return null;
        }
        BsonDocument after = before.clone();
        for (int edits = random.nextInt(3); edits > 0; edits--) {
            edit(after, random);
        }
        return after;
    }

    private static void edit(BsonDocument document, Random random) {
        BsonInt32 small = new BsonInt32(random.nextInt(3));
        switch (random.nextInt(16)) {
            case 0, 1 -> document.put("price", new BsonInt32(0));
            case 2 -> document.put("price", small);
            case 3 -> document.put("price", new BsonDouble(small.getValue()));
            case 4 -> document.remove("name");
            case 5 -> document.put("name", new BsonString("n" + small.getValue()));
            case 6, 7 ->
                change(document, "count", count -> new BsonInt32(count.asInt32().getValue() + 1 + small.getValue()));
            case 8 -> inFee(document, fee -> fee.put("cents", small));
            case 9 -> inFee(document, fee -> fee.remove(random.nextBoolean() ? "cents" : "unit"));
            case 10 ->
                inFee(document, fee -> fee.put("tax", new BsonDocument(random.nextBoolean() ? "rate" : "note", small)));
            case 11 -> {
                document.remove("fee");
                if (small.getValue() == 0) {
                    document.put("fee", BsonNull.VALUE);
                }
            }
            case 12 -> document.getArray("tags").add(small);
            case 13 ->
                change(document, "items", items -> new BsonArray(items.asArray().reversed()));
            case 14 -> document.getArray("items").getFirst().asDocument().put("qty", small);
            default -> document.put("k", new BsonInt32(random.nextInt(2)));
        }
    }

    private static void change(BsonDocument document, String name, UnaryOperator<BsonValue> change) {
        document.put(name, change.apply(document.get(name, new BsonInt32(0))));
    }

    private static void inFee(BsonDocument document, Consumer<BsonDocument> edit) {
        if (!document.isDocument("fee")) {
            document.put("fee", new BsonDocument());
        }
        edit.accept(document.getDocument("fee"));
    }
}
