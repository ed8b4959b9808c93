package cutline.bson;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import org.bson.BsonBinary;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.types.ObjectId;
import org.jspecify.annotations.Nullable;

/** Reads the usual kinds of id back from their {@link SortKey}s. The log has nothing else of an updated or deleted document. */
final class KeyValues {
    private KeyValues() {}

    /** A value that has this key. Others may too, as 1 and 1.0 share one. */
    static Optional<BsonValue> with(byte[] key) {
        // Text need not be UTF-8, a name can repeat, and the driver rewrites one old kind of binary.
        return Optional.ofNullable(read(key[0], ByteBuffer.wrap(key, 1, key.length - 1)))
                .filter(value -> Arrays.equals(SortKey.of(value), key));
    }

    private static @Nullable BsonValue read(int rankByte, ByteBuffer key) {
        return switch (rankByte - SortKey.RANK_OFFSET) {
            case Field.NUMBER_RANK ->
                NumberKey.readWhole(key).map(BsonInt64::new).orElse(null);
            case Field.TEXT_RANK -> new BsonString(text(key, true));
            case Field.DOCUMENT_RANK -> document(key);
            case Field.BINARY_RANK -> {
                byte[] data = new byte[key.getInt()];
                byte subtype = key.get();
                key.get(data);
                yield new BsonBinary(subtype, data);
            }
            case Field.OBJECT_ID_RANK -> new BsonObjectId(new ObjectId(key));
            case Field.DATE_RANK -> new BsonDateTime(key.getLong() ^ Long.MIN_VALUE);
            default -> null;
        };
    }

    /** Not one with a name that a query would take for an operator. */
    private static @Nullable BsonDocument document(ByteBuffer key) {
        BsonDocument document = new BsonDocument();
        for (int rankByte = key.get(); rankByte != SortKey.END; rankByte = key.get()) {
            String name = text(key, false);
            BsonValue value = read(rankByte, key);
            if (value == null || name.startsWith("$")) {
                return null;
            }
            document.put(name, value);
        }
        return document;
    }

    private static String text(ByteBuffer key, boolean mayHoldZeros) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        for (byte next = key.get(); next != 0 || (mayHoldZeros && key.get() != SortKey.END); next = key.get()) {
            text.write(next);
        }
        return text.toString(StandardCharsets.UTF_8);
    }
}
