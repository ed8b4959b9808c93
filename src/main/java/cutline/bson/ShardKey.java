package cutline.bson;

import com.google.common.base.Splitter;
import cutline.base.Lossless;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonType;

/** Places documents and chunk bounds of one sharded collection on one line of unsigned bytes. Thread-safe. */
public final class ShardKey {
    private static final Field MISSING = Field.of(BsonNull.VALUE);
    private static final byte NUMBER_RANK = SortKey.of(new BsonInt64(0))[0];
    private static final int USUAL_KEY_BYTES = 32;

    private final List<Part> parts;

    private record Part(List<byte[]> path, boolean hashed) {}

    private ShardKey(List<Part> parts) {
        this.parts = parts;
    }

    /** {@code pattern} is the {@code key} of {@code config.collections}, such as {@code {a: 1, "b.c": "hashed"}}. */
    public static ShardKey of(BsonDocument pattern) {
        return new ShardKey(pattern.entrySet().stream()
                .map(part -> new Part(path(part.getKey()), part.getValue().isString()))
                .toList());
    }

    public byte[] ofDocument(byte[] document) {
        return ofDocument(RawDocument.of(document));
    }

    public byte[] ofDocument(RawDocument document) {
        BsonOutput out = new BsonOutput(USUAL_KEY_BYTES);
        for (Part part : parts) {
            write(valueAt(document, part.path(), 0), part.hashed(), out);
        }
        return out.toBytes();
    }

    /** One field's share of a key. A key is its fields' shares, one after another. */
    public static byte[] ofValue(Field value, boolean hashed) {
        BsonOutput out = new BsonOutput(USUAL_KEY_BYTES);
        write(value, hashed, out);
        return out.toBytes();
    }

    private static void write(Field value, boolean hashed, BsonOutput out) {
        if (hashed) {
            out.put(NUMBER_RANK);
            NumberKey.write(HashedKey.of(value), out);
        } else {
            SortKey.write(value, out);
        }
    }

    /** A chunk's or zone's {@code min} or {@code max}, in which hashed fields already hold their hashes. */
    public static byte[] ofBound(BsonDocument bound) {
        return ofBound(RawDocument.of(bound));
    }

    public static byte[] ofBound(RawDocument bound) {
        BsonOutput out = new BsonOutput(USUAL_KEY_BYTES);
        for (Field field : bound) {
            SortKey.write(field, out);
        }
        return out.toBytes();
    }

    private static List<byte[]> path(String dotted) {
        return Splitter.on('.')
                .splitToStream(Lossless.fieldName(dotted))
                .map(Lossless::bytes)
                .toList();
    }

    private static Field valueAt(RawDocument document, List<byte[]> path, int depth) {
        Field field = document.find(path.get(depth));
        if (field == null) {
            return MISSING;
        }
        if (depth == path.size() - 1) {
            return field;
        }
        return field.type() == BsonType.DOCUMENT ? valueAt(field.document(), path, depth + 1) : MISSING;
    }
}
