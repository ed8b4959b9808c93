package cutline.index;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.stream.DoubleStream;

/**
 * A Decimal128 in an index key. It must sort among doubles and longs, so it is written as the double next towards
 * zero, with a mark that says how it differs, and then any remainder. The type bits keep enough of its exponent to
 * tell 1.0 from 1.00.
 */
final class DecimalEncoder {
    private static final int DECIMAL_BITS = 0b11;
    private static final int FIRST_ZERO_BITS = 0b11010;
    private static final int ZERO_CODE_WIDTH = 17;
    private static final int ZERO_EXPONENT_WIDTH = 12;
    private static final int KEPT_EXPONENT_WIDTH = 6;

    private static final int DIGITS = 34;
    private static final int EXPONENT_BIAS = 6176;
    private static final int EXPONENTS = 3 << 12;
    private static final int EXPONENT_SHIFT = 49;
    private static final int EXPONENT_MASK = (1 << 14) - 1;
    private static final long COEFFICIENT_MASK = (1L << EXPONENT_SHIFT) - 1;
    private static final int KIND_SHIFT = 58;
    private static final int KIND_MASK = 0b11111;
    private static final int NAN_KIND = 0b11111;
    private static final int INFINITE_KIND = 0b11110;
    private static final int FIRST_UNUSUAL_KIND = 0b11000;

    /** The marks compare the decimal with its double rounded up to 15 digits. */
    private static final int EXACT = 0;

    private static final int BELOW_15_DIGITS = 1;
    private static final int AT_15_DIGITS = 2;
    private static final int ABOVE_15_DIGITS = 3;

    /** Where the mark has one bit. */
    private static final int INEXACT = 1;

    private static final long LEAST_16_DIGITS = 1_000_000_000_000_000L;
    private static final double SPARSE_DOUBLES = 0x1p53;
    private static final MathContext UP_TO_15 = new MathContext(15, RoundingMode.UP);
    private static final MathContext UP_TO_34 = new MathContext(DIGITS, RoundingMode.UP);

    /** Those that a double holds exactly. */
    private static final double[] POWERS_OF_TEN =
            DoubleStream.iterate(1, power -> power * 10).limit(23).toArray();

    private final NumberEncoder numbers;
    private final TypeBits typeBits;

    DecimalEncoder(NumberEncoder numbers, TypeBits typeBits) {
        this.numbers = numbers;
        this.typeBits = typeBits;
    }

    void write(long high, long low) {
        boolean negative = high < 0;
        int kind = (int) (high >>> KIND_SHIFT) & KIND_MASK;
        if (kind == NAN_KIND || kind == INFINITE_KIND) {
            typeBits.add(DECIMAL_BITS, 2);
            double infinity = negative ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
            numbers.write(kind == NAN_KIND ? Double.NaN : infinity);
            return;
        }
        if (kind >= FIRST_UNUSUAL_KIND) {
            throw tooManyDigits();
        }
        int biasedExponent = (int) (high >>> EXPONENT_SHIFT) & EXPONENT_MASK;
        long upper = high & COEFFICIENT_MASK;
        if (upper == 0 && low == 0) {
            int which = biasedExponent + (negative ? EXPONENTS : 0);
            typeBits.add((FIRST_ZERO_BITS << ZERO_EXPONENT_WIDTH) + which, ZERO_CODE_WIDTH);
            numbers.write(0L);
            return;
        }
        typeBits.add(DECIMAL_BITS, 2);
        typeBits.add(biasedExponent, KEPT_EXPONENT_WIDTH);
        int scale = EXPONENT_BIAS - biasedExponent;
        if (upper == 0 && low > 0 && low < LEAST_16_DIGITS && scale >= 0 && scale < POWERS_OF_TEN.length) {
            writeShort(negative, (double) low, POWERS_OF_TEN[scale]);
        } else {
            BigInteger coefficient =
                    BigInteger.valueOf(upper).shiftLeft(Long.SIZE).add(new BigInteger(Long.toUnsignedString(low)));
            writeAny(negative, new BigDecimal(coefficient, scale));
        }
    }

    /** The usual amount of money, with no big arithmetic. Both operands are exact, so the error's sign is too. */
    private void writeShort(boolean negative, double coefficient, double divisor) {
        double nearest = coefficient / divisor;
        double excess = Math.fma(nearest, divisor, -coefficient);
        numbers.write(negative, excess > 0 ? Math.nextDown(nearest) : nearest, excess == 0 ? EXACT : AT_15_DIGITS);
    }

    private void writeAny(boolean negative, BigDecimal magnitude) {
        if (magnitude.precision() > DIGITS) {
            throw tooManyDigits();
        }
        double lower = towardsZero(magnitude);
        BigDecimal exactLower = new BigDecimal(lower);
        if (exactLower.compareTo(magnitude) == 0) {
            numbers.write(negative, lower, EXACT);
        } else if (lower == 0 || lower == Double.MAX_VALUE) {
            writeBeyondDoubles(negative, magnitude);
        } else if (lower < Double.MIN_NORMAL) {
            throw new NotWritable("a decimal between 5E-324 and 3E-308");
        } else if (lower >= SPARSE_DOUBLES && lower < NumberEncoder.HUGE) {
            writeAmongLongs(negative, magnitude);
        } else {
            boolean twoBits = lower >= NumberEncoder.TINY && lower < NumberEncoder.HUGE;
            int mark = twoBits
                    ? AT_15_DIGITS
                            + magnitude.subtract(exactLower.round(UP_TO_15)).signum()
                    : INEXACT;
            numbers.write(negative, lower, mark);
            if (mark == BELOW_15_DIGITS || mark == ABOVE_15_DIGITS) {
                writeRemainder(negative, magnitude, exactLower.round(UP_TO_34));
            }
        }
    }

    /** Here a double would lose some of the whole part, and sort wrongly against a long. */
    private void writeAmongLongs(boolean negative, BigDecimal magnitude) {
        BigDecimal whole = magnitude.setScale(0, RoundingMode.DOWN);
        boolean hasFraction = whole.compareTo(magnitude) != 0;
        int left = Long.BYTES - numbers.writeWhole(negative, whole.longValueExact(), hasFraction);
        if (hasFraction) {
            numbers.writeBody(negative, ABOVE_15_DIGITS, left);
            writeRemainder(negative, magnitude, whole);
        }
    }

    /** The decimal's own 128 bits, with as many digits as its exponent allows. */
    private void writeBeyondDoubles(boolean negative, BigDecimal magnitude) {
        boolean huge = magnitude.compareTo(BigDecimal.ONE) > 0;
        BigDecimal full = magnitude.setScale(Math.min(fullScale(magnitude), EXPONENT_BIAS), RoundingMode.UNNECESSARY);
        long high = (long) (EXPONENT_BIAS - full.scale()) << EXPONENT_SHIFT
                | full.unscaledValue().shiftRight(Long.SIZE).longValueExact();
        numbers.writeClass(negative, huge ? NumberEncoder.BEYOND_LONGS : NumberEncoder.BELOW_ONE);
        numbers.writeBody(negative, huge ? high | Long.MIN_VALUE : high, Long.BYTES);
        numbers.writeBody(negative, full.unscaledValue().longValue(), Long.BYTES);
    }

    /** In units of the 34th digit of what was written. */
    private void writeRemainder(boolean negative, BigDecimal magnitude, BigDecimal written) {
        BigInteger units =
                magnitude.subtract(written).movePointRight(fullScale(written)).toBigIntegerExact();
        numbers.writeBody(negative, units.longValue(), Long.BYTES);
    }

    private static int fullScale(BigDecimal value) {
        return value.scale() + DIGITS - value.precision();
    }

    private static double towardsZero(BigDecimal magnitude) {
        double nearest = Math.min(magnitude.doubleValue(), Double.MAX_VALUE);
        return new BigDecimal(nearest).compareTo(magnitude) > 0 ? Math.nextDown(nearest) : nearest;
    }

    private static NotWritable tooManyDigits() {
        return new NotWritable("a malformed decimal, of more than 34 digits");
    }
}
