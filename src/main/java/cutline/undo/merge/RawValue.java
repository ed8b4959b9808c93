package cutline.undo.merge;

import cutline.base.Lossless;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** A BSON value without its name. Two are equal only if their types and bytes are, so 1 is not 1.0. */
@SuppressWarnings("ArrayRecordComponent")
public record RawValue(BsonType type, byte[] bytes, int from, int to) {
    static final RawValue MISSING = new RawValue(BsonType.END_OF_DOCUMENT, new byte[0], 0, 0);

    private static final int USUAL_BYTES = 256;

    static RawValue ofDocument(byte @Nullable [] document) {
        return document == null ? MISSING : new RawValue(BsonType.DOCUMENT, document, 0, document.length);
    }

    public static RawValue of(Field field) {
        return new RawValue(field.type(), field.bytes(), field.valueStart(), field.end());
    }

    /** Missing values are left out. */
    static RawValue ofFields(Map<String, RawValue> fields) {
        BsonOutput out = new BsonOutput(USUAL_BYTES);
        int start = out.startDocument();
        fields.forEach((name, value) -> {
            if (!value.isMissing()) {
                byte[] text = Lossless.bytes(name);
                out.put(value.type.getValue());
                out.put(text, 0, text.length);
                out.put(0);
                out.put(value.bytes, value.from, value.to);
            }
        });
        out.endDocument(start);
        return ofDocument(out.toBytes());
    }

    boolean isMissing() {
        return type == BsonType.END_OF_DOCUMENT;
    }

    boolean isVacant() {
        return isMissing() || type == BsonType.NULL;
    }

    /** In order. Null unless this is a document with no name twice, as only such a one can be merged by name. */
    @Nullable
    Map<String, RawValue> fields() {
        if (type != BsonType.DOCUMENT) {
            return null;
        }
        Map<String, RawValue> fields = new LinkedHashMap<>();
        for (Field field : container()) {
            if (fields.put(field.name(), of(field)) != null) {
                return null;
            }
        }
        return fields;
    }

    public BsonValue decode() {
        return ofFields(Map.of("", this))
                .container()
                .decode()
                .values()
                .iterator()
                .next();
    }

    /** For a whole document. */
    byte @Nullable [] toDocument() {
        if (isMissing()) {
            return null;
        }
        return to - from == bytes.length ? bytes : Arrays.copyOfRange(bytes, from, to);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RawValue value
                && type == value.type
                && Arrays.equals(bytes, from, to, value.bytes, value.from, value.to);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(Arrays.copyOfRange(bytes, from, to));
    }

    private RawDocument container() {
        return new RawDocument(bytes, from);
    }
}
