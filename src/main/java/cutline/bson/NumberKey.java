package cutline.bson;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.bson.types.Decimal128;

/**
 * The sort key of a number's exact value. It is a class byte that grows with the width of the whole part, the whole
 * part, then any fraction. A negative number is its magnitude with every bit flipped.
 */
final class NumberKey {
    private static final int NOT_A_NUMBER = 0;
    private static final int NO_WHOLE_PART = 0x80;
    private static final int WIDER_THAN_A_LONG = NO_WHOLE_PART + Long.BYTES + 1;
    private static final int INFINITE = WIDER_THAN_A_LONG + 1;
    private static final int NO_FRACTION = 0;
    private static final int FRACTION = 1;
    private static final int EXPONENT_BIAS = 0x8000;
    private static final double EXACT_INTEGERS = 0x1p53;
    private static final long SIGN_BIT = Long.MIN_VALUE;

    private NumberKey() {}

    static void write(long value, BsonOutput out) {
        int start = out.size();
        writeWhole(value < 0 ? -value : value, out); // Read as unsigned, this is right for the lowest long too.
        out.put(NO_FRACTION);
        if (value < 0) {
            out.invertFrom(start);
        }
    }

    static void write(double value, BsonOutput out) {
        if (Double.isNaN(value)) {
            out.put(NOT_A_NUMBER);
        } else if (Double.isInfinite(value)) {
            out.put(value < 0 ? ~INFINITE : INFINITE);
        } else if (Math.abs(value) < EXACT_INTEGERS && value == Math.rint(value)) {
            write((long) value, out);
        } else {
            write(new BigDecimal(value), out);
        }
    }

    static void write(Decimal128 value, BsonOutput out) {
        if (value.isFinite()) {
            write(exact(value), out);
        } else {
            write(value.doubleValue(), out);
        }
    }

    /** Takes one key from {@code key}. Empty if it has a fraction, or is wider than a long. */
    static Optional<Long> readWhole(ByteBuffer key) {
        int first = Byte.toUnsignedInt(key.get());
        int flip = first < NO_WHOLE_PART ? 0xFF : 0;
        int width = (first ^ flip) - NO_WHOLE_PART;
        if (width > Long.BYTES) {
            return Optional.empty();
        }
        long magnitude = 0;
        for (int i = 0; i < width; i++) {
            magnitude = (magnitude << Byte.SIZE) | (Byte.toUnsignedInt(key.get()) ^ flip);
        }
        boolean whole = (Byte.toUnsignedInt(key.get()) ^ flip) == NO_FRACTION;
        return whole ? Optional.of(flip == 0 ? magnitude : -magnitude) : Optional.empty();
    }

    /** Unlike {@link Decimal128#bigDecimalValue}, accepts a negative zero. */
    static BigDecimal exact(Decimal128 finite) {
        BigDecimal magnitude = Decimal128.fromIEEE754BIDEncoding(finite.getHigh() & ~SIGN_BIT, finite.getLow())
                .bigDecimalValue();
        return finite.isNegative() ? magnitude.negate() : magnitude;
    }

    private static void write(BigDecimal value, BsonOutput out) {
        int start = out.size();
        writeMagnitude(value.abs(), out);
        if (value.signum() < 0) {
            out.invertFrom(start);
        }
    }

    private static void writeMagnitude(BigDecimal magnitude, BsonOutput out) {
        BigInteger whole = magnitude.toBigInteger();
        if (whole.bitLength() > Long.SIZE) {
            out.put(WIDER_THAN_A_LONG);
            writeScientific(magnitude, out);
            return;
        }
        writeWhole(whole.longValue(), out);
        BigDecimal fraction = magnitude.subtract(new BigDecimal(whole));
        if (fraction.signum() == 0) {
            out.put(NO_FRACTION);
        } else {
            out.put(FRACTION);
            writeScientific(fraction, out);
        }
    }

    private static void writeWhole(long unsigned, BsonOutput out) {
        int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(unsigned), Byte.SIZE);
        out.put(NO_WHOLE_PART + width);
        out.putBigEndian(unsigned, width);
    }

    /** The exponent, the digits two to a byte (each plus one), and a zero. */
    private static void writeScientific(BigDecimal positive, BsonOutput out) {
        BigDecimal shortest = positive.stripTrailingZeros();
        out.putBigEndian(EXPONENT_BIAS + shortest.precision() - shortest.scale(), Short.BYTES);
        String digits = shortest.unscaledValue() + "0";
        for (int i = 0; i + 1 < digits.length(); i += 2) {
            out.put(1 + Integer.parseInt(digits, i, i + 2, 10));
        }
        out.put(0);
    }
}
