package cutline.index;

import cutline.bson.BsonOutput;

/**
 * Numbers in an index key. The first byte is {@link #ZERO} plus the magnitude's size class, and a body follows. A
 * negative number subtracts the class and has its body inverted. A double's spare low bits can hold a mark, with which
 * {@link DecimalEncoder} places a decimal between that double and the next.
 */
final class NumberEncoder {
    /** Also the class of any number inside a document. */
    static final int NOT_A_NUMBER = 30;

    static final int BELOW_ONE = 1;
    static final int BEYOND_LONGS = 10;

    /** Outside these magnitudes the mark has one bit, not two. */
    static final double TINY = 0x1p-255;

    static final double HUGE = 0x1p63;

    private static final int ZERO = 41;
    private static final double TINY_SCALE = 0x1p256;
    private static final long TINY_OFFSET = 1L << 62;
    private static final int NO_MARK = 0;

    private final BsonOutput out;

    NumberEncoder(BsonOutput out) {
        this.out = out;
    }

    void write(long value) {
        if (value == 0) {
            out.put(ZERO);
        } else if (value == Long.MIN_VALUE) {
            write(true, HUGE, NO_MARK);
        } else {
            writeWhole(value < 0, Math.abs(value), false);
        }
    }

    void write(double value) {
        if (Double.isNaN(value)) {
            out.put(NOT_A_NUMBER);
        } else if (value == 0) {
            out.put(ZERO);
        } else {
            write(value < 0, Math.abs(value), NO_MARK);
        }
    }

    void write(boolean negative, double magnitude, int mark) {
        long bits = Double.doubleToRawLongBits(magnitude);
        if (magnitude >= HUGE) {
            writeClass(negative, BEYOND_LONGS);
            writeBody(negative, Double.isInfinite(magnitude) ? -1 : (bits << 1 & Long.MAX_VALUE) | mark, Long.BYTES);
        } else if (magnitude >= 1) {
            writeBetweenOneAndHuge(negative, magnitude, mark);
        } else {
            long body = magnitude >= TINY
                    ? bits << 2
                    : (Double.doubleToRawLongBits(magnitude * TINY_SCALE) << 1) + TINY_OFFSET;
            writeClass(negative, BELOW_ONE);
            writeBody(negative, body | mark, Long.BYTES);
        }
    }

    /** The whole part doubled, in the fewest bytes, with its low bit saying whether a fraction follows. */
    int writeWhole(boolean negative, long whole, boolean hasFraction) {
        long body = whole << 1 | (hasFraction ? 1 : 0);
        int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(body), Byte.SIZE);
        writeClass(negative, BELOW_ONE + width);
        writeBody(negative, body, width);
        return width;
    }

    void writeClass(boolean negative, int sizeClass) {
        out.put(negative ? ZERO - sizeClass : ZERO + sizeClass);
    }

    void writeBody(boolean negative, long body, int width) {
        out.putBigEndian(negative ? ~body : body, width);
    }

    /** A fraction fills the body to eight bytes. */
    private void writeBetweenOneAndHuge(boolean negative, double magnitude, int mark) {
        long whole = (long) magnitude;
        double fraction = magnitude - (double) whole;
        boolean hasFraction = fraction != 0 || mark != NO_MARK;
        int left = Long.BYTES - writeWhole(negative, whole, hasFraction);
        if (hasFraction) {
            writeBody(negative, (long) Math.scalb(fraction, left * Byte.SIZE) | mark, left);
        }
    }
}
