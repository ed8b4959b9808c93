package cutline.filter;

import cutline.bson.Fields;
import cutline.bson.RandomDocuments;
import cutline.bson.RandomValues;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** Seeded filters over the paths of {@link RandomDocuments}, with every operator that {@link Filter} knows. */
public final class RandomFilters {
    private static final List<String> PATHS =
            List.of("a", "a", "b", "0", "a.b", "a.b", "b.a.c", "a.0", "a.1", "a.0.b", "a.b.0", "a.0.0", "a.1.a.b");
    private static final List<Object> TYPES = List.of(
            "number",
            "string",
            "array",
            "object",
            "null",
            "undefined",
            "long",
            "minKey",
            "symbol",
            1,
            16,
            19,
            -1,
            127,
            List.of("int", 2));

    private final Random random;
    private final RandomValues choices;
    private final RandomDocuments documents;

    public RandomFilters(Random random) {
        this.random = random;
        this.choices = new RandomValues(random);
        this.documents = new RandomDocuments(random);
    }

    public BsonDocument filter(int depth) {
        BsonDocument filter = new BsonDocument();
        do {
            if (depth > 0 && random.nextInt(5) == 0) {
                filter.putAll(
                        Fields.of(choices.oneOf(List.of("$and", "$or", "$nor")), some(1, () -> filter(depth - 1))));
            } else {
                filter.put(choices.oneOf(PATHS), random.nextInt(5) == 0 ? value() : operators(depth));
            }
        } while (random.nextInt(6) == 0);
        return filter;
    }

    private BsonDocument operators(int depth) {
        BsonDocument operators = new BsonDocument();
        do {
            operators.putAll(
                    switch (random.nextInt(depth > 0 ? 11 : 8)) {
                        case 0, 1, 2 ->
                            Fields.of(choices.oneOf(List.of("$eq", "$ne", "$gt", "$gte", "$lt", "$lte")), value());
                        case 3, 4 -> Fields.of(choices.oneOf(List.of("$in", "$nin", "$all")), some(0, this::value));
                        case 5 -> Fields.of("$exists", choices.oneOf(List.<Object>of(true, false, 1, 0.0)));
                        case 6 -> Fields.of("$type", choices.oneOf(TYPES));
                        case 7 -> Fields.of("$size", random.nextInt(3));
                        case 8 -> Fields.of("$not", operators(depth - 1));
                        case 9 -> Fields.of("$elemMatch", operators(depth - 1));
                        default -> Fields.of("$elemMatch", filter(depth - 1));
                    });
        } while (random.nextInt(6) == 0);
        return operators;
    }

    private BsonValue value() {
        return documents.value(random.nextInt(4) / 3);
    }

    private <T> List<T> some(int least, Supplier<T> each) {
        return Stream.generate(each).limit(random.nextInt(least, 4)).toList();
    }
}
