package cutline.filter;

import com.google.common.collect.Iterables;
import cutline.bson.Field;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.bson.BsonNull;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** The tests of a single value: order, membership, type and size. */
final class ValueTests {
    private static final Field NULL = Field.of(BsonNull.VALUE);
    private static final int MIN_KEY_CODE = -1;

    /** In the order of their codes, from 1. */
    private static final List<String> TYPE_NAMES = List.of(
            "double",
            "string",
            "object",
            "array",
            "binData",
            "undefined",
            "objectId",
            "bool",
            "date",
            "null",
            "regex",
            "dbPointer",
            "javascript",
            "symbol",
            "javascriptWithScope",
            "int",
            "timestamp",
            "long",
            "decimal");

    private final UndefinedRule undefined;

    ValueTests(UndefinedRule undefined) {
        this.undefined = undefined;
    }

    /**
     * Only values of one rank compare, except against MinKey and MaxKey. NaN equals itself, and is otherwise unordered.
     *
     * @param wanted is given the sign of the value less the bound
     */
    ValueTest ordered(Field bound, IntPredicate wanted) {
        requireDefined(bound);
        int rank = bound.rank();
        boolean isNull = bound.type() == BsonType.NULL;
        boolean isExtreme = bound.type() == BsonType.MIN_KEY || bound.type() == BsonType.MAX_KEY;
        boolean isNan = ValueOrder.isNan(bound);
        return found -> {
            Field value = asCompared(found, isNull);
            boolean comparable = isExtreme || (value.rank() == rank && ValueOrder.isNan(value) == isNan);
            return comparable && wanted.test(ValueOrder.compare(value, bound));
        };
    }

    ValueTest among(List<Field> choices) {
        choices.forEach(ValueTests::requireDefined);
        Field[] sorted = choices.stream().sorted(ValueOrder::compare).toArray(Field[]::new);
        boolean hasNull = choices.stream().anyMatch(choice -> choice.type() == BsonType.NULL);
        return found -> Arrays.binarySearch(sorted, asCompared(found, hasNull), ValueOrder::compare) >= 0;
    }

    static ValueTest ofType(Field operand) {
        Set<BsonType> types = EnumSet.noneOf(BsonType.class);
        for (Field each : operand.type() == BsonType.ARRAY ? operand.document() : List.of(operand)) {
            types.addAll(each.type() == BsonType.STRING ? typesNamed(each.string()) : Set.of(typeCoded(each)));
        }
        if (types.isEmpty()) {
            throw new UnknownFilter("$type with no type");
        }
        return value -> value != null && types.contains(value.type());
    }

    static ValueTest ofSize(Field operand) {
        int size = wholeNumber("$size", operand);
        if (size < 0) {
            throw new UnknownFilter("a negative $size");
        }
        return value -> value != null && value.type() == BsonType.ARRAY && Iterables.size(value.document()) == size;
    }

    static int wholeNumber(String operator, Field operand) {
        boolean isNumber = ValueOrder.isInteger(operand) || operand.type() == BsonType.DOUBLE;
        double number = isNumber ? ValueOrder.asDouble(operand) : Double.NaN;
        if (number != (int) number) {
            throw new UnknownFilter(operator + " with that value");
        }
        return (int) number;
    }

    private Field asCompared(@Nullable Field found, boolean againstNull) {
        boolean isNull = found == null || (againstNull && found.type() == BsonType.UNDEFINED && undefined.isNull());
        return found == null || isNull ? NULL : found;
    }

    private static void requireDefined(Field operand) {
        if (operand.type() == BsonType.UNDEFINED) {
            throw new UnknownFilter("a comparison with undefined");
        }
    }

    private static Set<BsonType> typesNamed(String name) {
        return switch (name) {
            case "number" -> Set.of(BsonType.INT32, BsonType.INT64, BsonType.DOUBLE, BsonType.DECIMAL128);
            case "minKey" -> Set.of(BsonType.MIN_KEY);
            case "maxKey" -> Set.of(BsonType.MAX_KEY);
            default -> {
                if (!TYPE_NAMES.contains(name)) {
                    throw new UnknownFilter("$type " + name);
                }
                yield Set.of(BsonType.findByValue(TYPE_NAMES.indexOf(name) + 1));
            }
        };
    }

    private static BsonType typeCoded(Field operand) {
        int code = wholeNumber("$type", operand);
        if (code != MIN_KEY_CODE && code != BsonType.MAX_KEY.getValue() && (code < 1 || code > TYPE_NAMES.size())) {
            throw new UnknownFilter("$type " + code);
        }
        return BsonType.findByValue(code);
    }
}
