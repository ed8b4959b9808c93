package cutline.filter;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RandomDocuments;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.junit.jupiter.api.Test;

class FieldBoundsTest {
    private static final List<String> OPERATORS = List.of("$eq", "$gt", "$gte", "$lt", "$lte", "$ne", "$in", "");

    @Test
    void noMatchLiesOutsideTheBounds() {
        Random random = new Random(Long.getLong("seed", 1));
        RandomDocuments source = new RandomDocuments(random);
        List<BsonValue> values =
                Stream.generate(() -> source.value(1)).limit(300).toList();
        int narrowedMatches = 0;
        for (int i = 0; i < 3000; i++) {
            BsonDocument filter = Fields.of(
                    random.nextInt(4) == 0 ? "$or" : "$and",
                    List.of(condition(random, values), condition(random, values)));
            FieldBounds bounds = FieldBounds.of(RawDocument.of(filter), "a", false);
            for (BsonValue value : values) {
                if (!value.isArray() && matches(filter, value)) {
                    assertThat(isWithin(bounds, SortKey.of(value)))
                            .as("%s for %s", filter, value)
                            .isTrue();
                    narrowedMatches += bounds.equals(new FieldBounds(null, null, null)) ? 0 : 1;
                }
            }
        }
        assertThat(narrowedMatches).isGreaterThan(1000);
    }

    @Test
    void aCollationLeavesOnlyWhatItCannotReorder() {
        assertThat(FieldBounds.of(RawDocument.of(BsonDocument.parse("{a: {$in: [1, 'x']}}")), "a", true)
                        .values())
                .isNull();
        assertThat(FieldBounds.of(RawDocument.of(BsonDocument.parse("{a: {$in: [1, 2]}}")), "a", true)
                        .values())
                .hasSize(2);
    }

    private static BsonDocument condition(Random random, List<BsonValue> values) {
        String operator = OPERATORS.get(random.nextInt(OPERATORS.size()));
        Supplier<BsonValue> any = () -> values.get(random.nextInt(values.size()));
        BsonValue operand = operator.equals("$in") ? new BsonArray(List.of(any.get(), any.get())) : any.get();
        return Fields.of("a", operator.isEmpty() ? operand : Fields.of(operator, operand));
    }

    private static boolean matches(BsonDocument filter, BsonValue value) {
        try {
            return Filter.of(filter, "8.0").matches(RawDocument.of(Fields.of("a", value)));
        } catch (UnknownFilter unknown) {
            return false;
        }
    }

    private static boolean isWithin(FieldBounds bounds, byte[] key) {
        ToIntFunction<Field> order = bound -> Arrays.compareUnsigned(key, SortKey.of(bound));
        return (bounds.values() == null || bounds.values().stream().anyMatch(each -> order.applyAsInt(each) == 0))
                && (bounds.low() == null || order.applyAsInt(bounds.low()) >= 0)
                && (bounds.high() == null || order.applyAsInt(bounds.high()) <= 0);
    }
}
