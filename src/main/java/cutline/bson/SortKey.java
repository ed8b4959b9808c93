package cutline.bson;

import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * Bytes that sort, unsigned, as the server sorts values under the simple collation. Equal values have equal keys,
 * whatever their numeric type. No key is a prefix of another, so keys can be joined. They are part of the stored format.
 */
public final class SortKey {
    private static final byte[] ID = "_id".getBytes(StandardCharsets.UTF_8);
    static final int END = 0;

    /** Lifts the lowest rank, -1, above {@link #END}. */
    static final int RANK_OFFSET = 2;

    private SortKey() {}

    public static byte[] ofId(byte[] document) {
        return ofId(RawDocument.of(document));
    }

    public static byte[] ofId(RawDocument document) {
        Field id = document.find(ID);
        if (id == null) {
            throw new IllegalArgumentException("a document without an _id");
        }
        return of(id);
    }

    public static byte[] of(BsonValue value) {
        return of(Field.of(value));
    }

    public static byte[] of(Field field) {
        BsonOutput out = new BsonOutput(1 + field.end() - field.valueStart());
        write(field, out);
        return out.toBytes();
    }

    /** {@code {_id: value}}, for the usual ids whose key no value of another type shares: ObjectIds, binaries and dates. */
    public static Optional<byte[]> onlyIdWith(byte[] key) {
        return switch (key[0] - RANK_OFFSET) {
            case Field.OBJECT_ID_RANK, Field.DATE_RANK, Field.BINARY_RANK -> anyIdWith(key);
            default -> Optional.empty();
        };
    }

    /** One that finds the document with this key: also for whole numbers, strings, and documents of all these. */
    public static Optional<byte[]> anyIdWith(byte[] key) {
        return KeyValues.with(key)
                .map(id -> RawDocument.of(new BsonDocument("_id", id)).copy());
    }

    /** Writes the key of the {@code _id} of the document at {@code offset}. False if it has none. */
    public static boolean writeId(byte[] bytes, int offset, BsonOutput out) {
        if (Ids.isFirst(bytes, offset)) {
            write(Field.at(bytes, offset + Integer.BYTES), out);
            return true;
        }
        Field id = new RawDocument(bytes, offset).find(ID);
        if (id != null) {
            write(id, out);
        }
        return id != null;
    }

    static void write(Field field, BsonOutput out) {
        out.put(field.rank() + RANK_OFFSET);
        writeValue(field, out);
    }

    private static void writeValue(Field field, BsonOutput out) {
        byte[] bytes = field.bytes();
        int start = field.valueStart();
        switch (field.type()) {
            case END_OF_DOCUMENT, MIN_KEY, UNDEFINED, NULL, MAX_KEY -> {}
            case INT32, INT64 -> NumberKey.write(field.longValue(), out);
            case DOUBLE -> NumberKey.write(field.doubleValue(), out);
            case DECIMAL128 -> NumberKey.write(field.decimal(), out);
            case STRING, SYMBOL, JAVASCRIPT -> writeText(bytes, start + Integer.BYTES, field.end() - 1, out);
            case DOCUMENT -> writeDocument(field.document(), out);
            case ARRAY -> writeArray(field.document(), out);
            case OBJECT_ID, BOOLEAN, REGULAR_EXPRESSION -> out.put(bytes, start, field.end());
            case DATE_TIME -> out.putBigEndian(field.longValue() ^ Long.MIN_VALUE, Long.BYTES);
            case TIMESTAMP -> out.putBigEndian(field.longValue(), Long.BYTES);
            case BINARY, DB_POINTER -> { // Shorter values come first.
                out.putBigEndian(RawDocument.int32(bytes, start), Integer.BYTES);
                out.put(bytes, start + Integer.BYTES, field.end());
            }
            case JAVASCRIPT_WITH_SCOPE -> {
                writeText(bytes, start + 2 * Integer.BYTES, field.scopeStart() - 1, out);
                writeDocument(new RawDocument(bytes, field.scopeStart()), out);
            }
        }
    }

    /** Fields compare by type, then name, then value. */
    private static void writeDocument(RawDocument document, BsonOutput out) {
        for (Field field : document) {
            out.put(field.rank() + RANK_OFFSET);
            out.put(field.bytes(), field.start() + 1, field.valueStart());
            writeValue(field, out);
        }
        out.put(END);
    }

    private static void writeArray(RawDocument array, BsonOutput out) {
        for (Field element : array) {
            write(element, out);
        }
        out.put(END);
    }

    /** Text may hold zeros, so a zero is written as 0 1 and the end as 0 0. */
    private static void writeText(byte[] bytes, int from, int to, BsonOutput out) {
        for (int i = from; i < to; i++) {
            out.put(bytes[i]);
            if (bytes[i] == 0) {
                out.put(1);
            }
        }
        out.put(END);
        out.put(END);
    }
}
