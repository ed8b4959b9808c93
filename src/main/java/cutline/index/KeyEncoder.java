package cutline.index;

import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * Builds one key at a time in the server's format, which it calls KeyString version 1: each value is a class byte and a
 * body, and sorts by its bytes. {@link cutline.bson.SortKey} has the same order, but its bytes are the store's own.
 */
final class KeyEncoder {
    private static final int END = 0;
    private static final int AFTER_ZERO = 0xFF;
    private static final int LONG_BINARY = 0xFF;
    private static final int USUAL_KEY_BYTES = 256;

    private static final int INT_BITS = 0b00;
    private static final int LONG_BITS = 0b01;
    private static final int DOUBLE_BITS = 0b10;
    private static final int NEGATIVE_ZERO_BITS = 0b11000;

    private final BsonOutput out = new BsonOutput(USUAL_KEY_BYTES);
    private final TypeBits typeBits = new TypeBits();
    private final NumberEncoder numbers = new NumberEncoder(out);
    private final DecimalEncoder decimals = new DecimalEncoder(numbers, typeBits);
    private @Nullable Collation collation;

    BsonOutput output() {
        return out;
    }

    TypeBits typeBits() {
        return typeBits;
    }

    /** Begins a key. A collation changes nothing in it but text. */
    void start(@Nullable Collation under) {
        collation = under;
        out.clear();
        typeBits.clear();
    }

    /** For a type that has no body, such as null. */
    void write(BsonType type) {
        out.put(classOf(type));
    }

    void write(long value) {
        typeBits.add(LONG_BITS, 2);
        numbers.write(value);
    }

    /** As text. A field's name has no zero in it. */
    void writeName(byte[] name, int length) {
        write(BsonType.STRING);
        typeBits.add(0, 1);
        out.put(name, 0, length);
        out.put(END);
    }

    /** Writes the value of the field that begins at {@code field}. */
    void write(byte[] bytes, int field) {
        write(bytes, field, Field.valueStartAt(bytes, field));
    }

    /** Writes each value as a part of that index, from {@code firstPart} on. */
    void writeParts(RawDocument values, IndexSpec spec, int firstPart) {
        int part = firstPart;
        for (Field value : values) {
            int start = out.size();
            write(value.bytes(), value.start(), value.valueStart());
            if (spec.parts().get(part++).order() == IndexSpec.Order.DESCENDING) {
                out.invertFrom(start);
            }
        }
    }

    private void write(byte[] bytes, int field, int value) {
        BsonType type = BsonType.findByValue(bytes[field]);
        switch (type) {
            case INT32 -> {
                typeBits.add(INT_BITS, 2);
                numbers.write((long) RawDocument.int32(bytes, value));
            }
            case INT64 -> write(RawDocument.int64(bytes, value));
            case DOUBLE -> writeDouble(RawDocument.int64(bytes, value));
            case DECIMAL128 ->
                decimals.write(RawDocument.int64(bytes, value + Long.BYTES), RawDocument.int64(bytes, value));
            case BOOLEAN -> out.put(classOf(type) + (bytes[value] == 0 ? 0 : 1));
            default -> {
                write(type);
                writeBody(type, bytes, field, value);
            }
        }
    }

    private void writeBody(BsonType type, byte[] bytes, int field, int value) {
        if (collation != null && (type == BsonType.SYMBOL || type == BsonType.JAVASCRIPT_WITH_SCOPE)) {
            throw new NotWritable("a symbol, or code with a scope, under a collation");
        }
        switch (type) {
            case STRING, SYMBOL -> {
                typeBits.add(type == BsonType.SYMBOL ? 1 : 0, 1);
                if (collation == null) {
                    writeText(bytes, value);
                } else {
                    Field key = collation.keyOf(Field.at(bytes, field));
                    writeText(key.bytes(), key.valueStart());
                }
            }
            case OBJECT_ID, REGULAR_EXPRESSION -> out.put(bytes, value, Field.endAt(bytes, field, value));
            case DATE_TIME -> out.putBigEndian(RawDocument.int64(bytes, value) ^ Long.MIN_VALUE, Long.BYTES);
            case TIMESTAMP -> out.putBigEndian(RawDocument.int64(bytes, value), Long.BYTES);
            case BINARY -> writeBinary(bytes, value);
            case DOCUMENT, ARRAY -> writeFields(bytes, value, type == BsonType.DOCUMENT);
            case JAVASCRIPT -> writeText(bytes, value);
            case JAVASCRIPT_WITH_SCOPE -> writeFields(bytes, writeText(bytes, value + Integer.BYTES), true);
            case DB_POINTER -> writePointer(bytes, value, Field.endAt(bytes, field, value));
            default -> {}
        }
    }

    void writeDouble(long bits) {
        if (bits == Long.MIN_VALUE) {
            typeBits.add(NEGATIVE_ZERO_BITS, 5);
        } else {
            typeBits.add(DOUBLE_BITS, 2);
        }
        numbers.write(Double.longBitsToDouble(bits));
    }

    /** Copies the text with its closing zero, and marks each zero inside it. Returns where it ends. */
    private int writeText(byte[] bytes, int value) {
        int from = value + Integer.BYTES;
        int end = from + RawDocument.int32(bytes, value);
        for (int i = from; i < end - 1; i++) {
            if (bytes[i] == 0) {
                out.put(bytes, from, i + 1);
                out.put(AFTER_ZERO);
                from = i + 1;
            }
        }
        out.put(bytes, from, end);
        return end;
    }

    private void writeBinary(byte[] bytes, int value) {
        int length = RawDocument.int32(bytes, value);
        if (length < LONG_BINARY) {
            out.put(length);
        } else {
            out.put(LONG_BINARY);
            out.putBigEndian(length, Integer.BYTES);
        }
        int subtype = value + Integer.BYTES;
        out.put(bytes, subtype, subtype + 1 + length);
    }

    /** The namespace's length, the namespace without its closing zero, and the ObjectId. */
    private void writePointer(byte[] bytes, int value, int end) {
        int length = RawDocument.int32(bytes, value) - 1;
        int text = value + Integer.BYTES;
        for (int i = text; i < text + length; i++) {
            if (bytes[i] == 0) {
                throw new NotWritable("a DBPointer with a zero byte in its namespace");
            }
        }
        out.putBigEndian(length, Integer.BYTES);
        out.put(bytes, text, text + length);
        out.put(bytes, text + length + 1, end);
    }

    private void writeFields(byte[] bytes, int document, boolean withNames) {
        for (int field = document + Integer.BYTES; bytes[field] != 0; ) {
            int value = Field.valueStartAt(bytes, field);
            if (withNames) {
                out.put(classOf(BsonType.findByValue(bytes[field])));
                out.put(bytes, field + 1, value);
            }
            write(bytes, field, value);
            field = Field.endAt(bytes, field, value);
        }
        out.put(END);
    }

    private static int classOf(BsonType type) {
        return switch (type) {
            case MIN_KEY -> 10;
            case UNDEFINED -> 15;
            case END_OF_DOCUMENT, NULL -> 20;
            case INT32, INT64, DOUBLE, DECIMAL128 -> NumberEncoder.NOT_A_NUMBER;
            case STRING, SYMBOL -> 60;
            case DOCUMENT -> 70;
            case ARRAY -> 80;
            case BINARY -> 90;
            case OBJECT_ID -> 100;
            case BOOLEAN -> 110;
            case DATE_TIME -> 120;
            case TIMESTAMP -> 130;
            case REGULAR_EXPRESSION -> 140;
            case DB_POINTER -> 150;
            case JAVASCRIPT -> 160;
            case JAVASCRIPT_WITH_SCOPE -> 170;
            case MAX_KEY -> 240;
        };
    }
}
