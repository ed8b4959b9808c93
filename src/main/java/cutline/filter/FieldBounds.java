package cutline.filter;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * What a filter demands of one field that never holds an array, such as {@code _id} or a field of a shard key. Every match
 * lies within the bounds, so a search can pass over the rest. It reads only conditions that must all hold.
 *
 * @param values the field equals one of these; null if the filter does not say
 * @param low the field is no less than this
 * @param high the field is no greater than this
 */
public record FieldBounds(
        @Nullable List<Field> values,
        @Nullable Field low,
        @Nullable Field high) {
    private static final FieldBounds ANY = new FieldBounds(null, null, null);

    /** They compare by their sort keys, whatever the collation. */
    private static final Set<BsonType> PLAIN = EnumSet.of(
            BsonType.INT32,
            BsonType.INT64,
            BsonType.DOUBLE,
            BsonType.DECIMAL128,
            BsonType.OBJECT_ID,
            BsonType.BINARY,
            BsonType.DATE_TIME,
            BsonType.TIMESTAMP,
            BsonType.BOOLEAN);

    public static FieldBounds of(RawDocument filter, String path, boolean collated) {
        Predicate<Field> usable = value -> PLAIN.contains(value.type())
                || (!collated && (value.type() == BsonType.STRING || value.type() == BsonType.DOCUMENT));
        return of(filter, path, usable);
    }

    private static FieldBounds of(RawDocument filter, String path, Predicate<Field> usable) {
        FieldBounds bounds = ANY;
        for (Field condition : filter) {
            if (condition.name().equals("$and") && condition.type() == BsonType.ARRAY) {
                for (Field each : condition.document()) {
                    bounds = each.type() == BsonType.DOCUMENT ? bounds.and(of(each.document(), path, usable)) : bounds;
                }
            } else if (condition.name().equals(path) && hasOperators(condition)) {
                for (Field operator : condition.document()) {
                    bounds = bounds.and(ofOperator(operator.name(), operator, usable));
                }
            } else if (condition.name().equals(path)) {
                bounds = bounds.and(ofOperator("$eq", condition, usable));
            }
        }
        return bounds;
    }

    private static boolean hasOperators(Field condition) {
        return condition.type() == BsonType.DOCUMENT
                && Iterables.any(condition.document(), field -> field.name().startsWith("$"));
    }

    private static FieldBounds ofOperator(String operator, Field operand, Predicate<Field> usable) {
        if (operator.equals("$in") && operand.type() == BsonType.ARRAY) {
            List<Field> values = Lists.newArrayList(operand.document());
            return values.stream().allMatch(usable) ? new FieldBounds(values, null, null) : ANY;
        }
        return switch (usable.test(operand) ? operator : "") {
            case "$eq" -> new FieldBounds(List.of(operand), null, null);
            case "$gt", "$gte" -> new FieldBounds(null, operand, null);
            case "$lt", "$lte" -> new FieldBounds(null, null, operand);
            default -> ANY;
        };
    }

    /** Either side's bound will do. */
    private FieldBounds and(FieldBounds other) {
        return new FieldBounds(
                values != null ? values : other.values,
                low != null ? low : other.low,
                high != null ? high : other.high);
    }
}
