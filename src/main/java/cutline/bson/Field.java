package cutline.bson;

import com.google.common.base.Preconditions;
import cutline.base.Lossless;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.types.Decimal128;

/** One field of a {@link RawDocument}: a type byte at {@code start}, a name, then a value up to {@code end}. */
public record Field(byte[] bytes, int start, int valueStart, int end) {
    /** A binary value's length and subtype. */
    static final int BINARY_HEADER = Integer.BYTES + 1;

    static final int NUMBER_RANK = 10;
    static final int TEXT_RANK = 15;
    static final int DOCUMENT_RANK = 20;
    static final int BINARY_RANK = 30;
    static final int OBJECT_ID_RANK = 35;
    static final int DATE_RANK = 45;

    private static final int OBJECT_ID_BYTES = 12;
    private static final int DECIMAL_BYTES = 16;
    private static final int UUID_BYTES = 16;
    private static final byte UNKNOWN_LENGTH = Byte.MIN_VALUE;
    private static final byte[] KNOWN_LENGTHS = knownLengths();

    /** Of each byte in a word. They find its first zero without a loop. */
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;

    private static final long HIGH_BITS = LOW_BITS << 7;

    public static Field of(BsonValue value) {
        return RawDocument.of(new BsonDocument("", value)).first();
    }

    public static Field at(byte[] bytes, int start) {
        int valueStart = valueStartAt(bytes, start);
        return new Field(bytes, start, valueStart, endAt(bytes, start, valueStart));
    }

    /** With {@link #endAt}, walks a document without making an object for each field. */
    public static int valueStartAt(byte[] bytes, int start) {
        return afterCString(bytes, start + 1);
    }

    public static int endAt(byte[] bytes, int start, int valueStart) {
        return valueStart + valueLength(bytes, start, valueStart);
    }

    /** Whether the name between two places spells {@code index}. */
    static boolean isIndex(byte[] bytes, int name, int nameEnd, int index) {
        int at = nameEnd;
        int rest = index;
        do {
            if (at == name || bytes[--at] != '0' + rest % 10) {
                return false;
            }
            rest /= 10;
        } while (rest > 0);
        return at == name;
    }

    public BsonType type() {
        return BsonType.findByValue(bytes[start]);
    }

    public String name() {
        return Lossless.text(bytes, start + 1, valueStart - start - 2);
    }

    public boolean isNamed(byte[] name) {
        return Arrays.equals(bytes, start + 1, valueStart - 1, name, 0, name.length);
    }

    /** The value of a document or an array. */
    public RawDocument document() {
        expect(type().isContainer(), "a document");
        return new RawDocument(bytes, valueStart);
    }

    public String string() {
        expect(type() == BsonType.STRING, "a string");
        int text = valueStart + Integer.BYTES;
        return Lossless.text(bytes, text, end - 1 - text);
    }

    /** The value of an integer of either width, a date or a timestamp. */
    public long longValue() {
        return switch (type()) {
            case INT32 -> RawDocument.int32(bytes, valueStart);
            case INT64, DATE_TIME, TIMESTAMP -> RawDocument.int64(bytes, valueStart);
            default -> throw new IllegalArgumentException("field " + name() + " is not an integer");
        };
    }

    public boolean isTrue() {
        return type() == BsonType.BOOLEAN && bytes[valueStart] != 0;
    }

    public UUID uuid() {
        expect(type() == BsonType.BINARY && binaryLength() == UUID_BYTES, "a UUID");
        ByteBuffer buffer = ByteBuffer.wrap(bytes, valueStart + BINARY_HEADER, UUID_BYTES);
        return new UUID(buffer.getLong(), buffer.getLong());
    }

    public double doubleValue() {
        return Double.longBitsToDouble(RawDocument.int64(bytes, valueStart));
    }

    public Decimal128 decimal() {
        return Decimal128.fromIEEE754BIDEncoding(
                RawDocument.int64(bytes, valueStart + Long.BYTES), RawDocument.int64(bytes, valueStart));
    }

    int binaryLength() {
        return RawDocument.int32(bytes, valueStart);
    }

    /** Where the scope of code with a scope starts. The code's length and text come before it. */
    int scopeStart() {
        return valueStart + 2 * Integer.BYTES + RawDocument.int32(bytes, valueStart + Integer.BYTES);
    }

    /** The server's rank for this value's type. Types that compare with each other share one. */
    public int rank() {
        return switch (type()) {
            case MIN_KEY -> -1;
            case END_OF_DOCUMENT, UNDEFINED -> 0;
            case NULL -> 5;
            case INT32, INT64, DOUBLE, DECIMAL128 -> NUMBER_RANK;
            case STRING, SYMBOL -> TEXT_RANK;
            case DOCUMENT -> DOCUMENT_RANK;
            case ARRAY -> 25;
            case BINARY -> BINARY_RANK;
            case OBJECT_ID -> OBJECT_ID_RANK;
            case BOOLEAN -> 40;
            case DATE_TIME -> DATE_RANK;
            case TIMESTAMP -> 47;
            case REGULAR_EXPRESSION -> 50;
            case DB_POINTER -> 55;
            case JAVASCRIPT -> 60;
            case JAVASCRIPT_WITH_SCOPE -> 65;
            case MAX_KEY -> 127;
        };
    }

    private void expect(boolean holds, String what) {
        if (!holds) {
            throw new IllegalArgumentException("field " + name() + " is not " + what);
        }
    }

    /** Every walk of a document comes here for each field, so the usual types take one look at a table. */
    private static int valueLength(byte[] bytes, int start, int valueStart) {
        int known = KNOWN_LENGTHS[Byte.toUnsignedInt(bytes[start])];
        if (known >= 0) {
            return known;
        }
        if (known != UNKNOWN_LENGTH) {
            return ~known + RawDocument.int32(bytes, valueStart);
        }
        Preconditions.checkArgument(
                bytes[start] == BsonType.REGULAR_EXPRESSION.getValue(), "unknown BSON type %s", bytes[start]);
        return afterCString(bytes, afterCString(bytes, valueStart)) - valueStart;
    }

    private static byte[] knownLengths() {
        byte[] lengths = new byte[1 << Byte.SIZE];
        Arrays.fill(lengths, UNKNOWN_LENGTH);
        for (BsonType type : BsonType.values()) {
            lengths[type.getValue()] = (byte) knownLength(type);
        }
        return lengths;
    }

    /** For a value that starts with a length, the complement of what that length leaves out. */
    private static int knownLength(BsonType type) {
        return switch (type) {
            case END_OF_DOCUMENT, UNDEFINED, NULL, MIN_KEY, MAX_KEY -> 0;
            case BOOLEAN -> 1;
            case INT32 -> Integer.BYTES;
            case INT64, DOUBLE, DATE_TIME, TIMESTAMP -> Long.BYTES;
            case OBJECT_ID -> OBJECT_ID_BYTES;
            case DECIMAL128 -> DECIMAL_BYTES;
            case DOCUMENT, ARRAY, JAVASCRIPT_WITH_SCOPE -> ~0;
            case STRING, SYMBOL, JAVASCRIPT -> ~Integer.BYTES;
            case BINARY -> ~BINARY_HEADER;
            case DB_POINTER -> ~(Integer.BYTES + OBJECT_ID_BYTES);
            case REGULAR_EXPRESSION -> UNKNOWN_LENGTH;
        };
    }

    private static int afterCString(byte[] bytes, int start) {
        int position = start;
        for (; position <= bytes.length - Long.BYTES; position += Long.BYTES) {
            long word = RawDocument.int64(bytes, position);
            long zeros = (word - LOW_BITS) & ~word & HIGH_BITS;
            if (zeros != 0) {
                return position + (Long.numberOfTrailingZeros(zeros) >>> 3) + 1;
            }
        }
        while (bytes[position] != 0) {
            position++;
        }
        return position + 1;
    }
}
