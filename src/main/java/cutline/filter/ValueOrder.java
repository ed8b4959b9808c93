package cutline.filter;

import cutline.bson.Field;
import cutline.bson.SortKey;
import java.util.Arrays;
import java.util.Iterator;
import org.bson.BsonType;

/**
 * The order in which a filter compares values. It is {@link SortKey}'s, except that the names of an array's elements
 * count, which matters only where they are not the usual numbers. Common types are compared in place.
 */
final class ValueOrder {
    private ValueOrder() {}

    static int compare(Field one, Field other) {
        int byRank = Integer.compare(one.rank(), other.rank());
        if (byRank != 0) {
            return byRank;
        }
        if (isInteger(one) && isInteger(other)) {
            return Long.compare(one.longValue(), other.longValue());
        }
        if (fitsDouble(one) && fitsDouble(other) && !isNan(one) && !isNan(other)) {
            return asDouble(one) == asDouble(other) ? 0 : Double.compare(asDouble(one), asDouble(other));
        }
        return switch (one.type()) {
            case STRING, SYMBOL ->
                Arrays.compareUnsigned(
                        one.bytes(),
                        one.valueStart() + Integer.BYTES,
                        one.end(),
                        other.bytes(),
                        other.valueStart() + Integer.BYTES,
                        other.end());
            case BOOLEAN -> Boolean.compare(one.isTrue(), other.isTrue());
            case DATE_TIME -> Long.compare(one.longValue(), other.longValue());
            case DOCUMENT, ARRAY ->
                compareFields(one.document().iterator(), other.document().iterator());
            default -> Arrays.compareUnsigned(SortKey.of(one), SortKey.of(other));
        };
    }

    static boolean isNan(Field value) {
        return (value.type() == BsonType.DOUBLE && Double.isNaN(value.doubleValue()))
                || (value.type() == BsonType.DECIMAL128 && value.decimal().isNaN());
    }

    static boolean isInteger(Field value) {
        return value.type() == BsonType.INT32 || value.type() == BsonType.INT64;
    }

    static double asDouble(Field number) {
        return isInteger(number) ? (double) number.longValue() : number.doubleValue();
    }

    private static boolean fitsDouble(Field value) {
        return value.type() == BsonType.INT32 || value.type() == BsonType.DOUBLE;
    }

    /** By type, then name, then value. */
    private static int compareFields(Iterator<Field> ones, Iterator<Field> others) {
        while (ones.hasNext() && others.hasNext()) {
            Field one = ones.next();
            Field other = others.next();
            int byName = Arrays.compareUnsigned(
                    one.bytes(),
                    one.start() + 1,
                    one.valueStart(),
                    other.bytes(),
                    other.start() + 1,
                    other.valueStart());
            int order = byName == 0 || one.rank() != other.rank() ? compare(one, other) : byName;
            if (order != 0) {
                return order;
            }
        }
        return Boolean.compare(ones.hasNext(), others.hasNext());
    }
}
