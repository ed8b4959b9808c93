package cutline.undo.merge;

import cutline.bson.Field;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDecimal128;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.types.Decimal128;

/** What the damage added to a counter. As for {@code $inc}, a missing counter is zero, and a sum has the wider type. */
record CounterDamage(BigDecimal amount, BsonType originalType) {
    private static final List<BsonType> NARROWEST_FIRST =
            List.of(BsonType.INT32, BsonType.INT64, BsonType.DOUBLE, BsonType.DECIMAL128);

    /** Empty unless both are finite numbers, or missing. */
    static Optional<CounterDamage> between(RawValue original, RawValue damaged) {
        return number(original)
                .flatMap(from -> number(damaged).map(to -> new CounterDamage(to.subtract(from), original.type())));
    }

    static boolean isCountable(RawValue value) {
        return !value.isMissing() && number(value).isPresent();
    }

    CounterDamage plus(BigDecimal more) {
        return new CounterDamage(amount.add(more), originalType);
    }

    /** Empty if {@code counter} is no number, or its type cannot hold the result. */
    Optional<RawValue> subtractFrom(RawValue counter) {
        int width = Stream.of(originalType, counter.type())
                .mapToInt(NARROWEST_FIRST::indexOf)
                .max()
                .orElseThrow();
        try {
            return number(counter)
                    .map(value -> encode(value.subtract(amount), NARROWEST_FIRST.get(Math.max(width, 0))))
                    .map(value -> RawValue.of(Field.of(value)));
        } catch (ArithmeticException | NumberFormatException doesNotFit) {
            return Optional.empty();
        }
    }

    /** Whether a write from {@code before} to {@code after} took exactly this damage off. */
    boolean isSubtractedBy(RawValue before, RawValue after) {
        return subtractFrom(before)
                .flatMap(expected -> between(expected, after))
                .filter(difference -> difference.amount.signum() == 0)
                .isPresent();
    }

    private static BsonValue encode(BigDecimal value, BsonType type) {
        if (type == BsonType.DECIMAL128) {
            return new BsonDecimal128(new Decimal128(value.round(MathContext.DECIMAL128)));
        }
        if (type == BsonType.DOUBLE) {
            return new BsonDouble(value.doubleValue());
        }
        long whole = value.longValueExact();
        return type == BsonType.INT32 && whole == (int) whole ? new BsonInt32((int) whole) : new BsonInt64(whole);
    }

    private static Optional<BigDecimal> number(RawValue value) {
        if (!NARROWEST_FIRST.contains(value.type())) {
            return value.isMissing() ? Optional.of(BigDecimal.ZERO) : Optional.empty();
        }
        return switch (value.decode()) {
            case BsonDouble real ->
                Optional.of(real.getValue()).filter(Double::isFinite).map(BigDecimal::valueOf);
            case BsonDecimal128 decimal ->
                // By way of its text, as bigDecimalValue refuses a negative zero.
                Optional.of(decimal.getValue()).filter(Decimal128::isFinite).map(d -> new BigDecimal(d.toString()));
            case BsonValue whole ->
                Optional.of(BigDecimal.valueOf(whole.asNumber().longValue()));
        };
    }
}
