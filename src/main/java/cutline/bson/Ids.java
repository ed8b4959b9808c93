package cutline.bson;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.bson.BsonType;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** Copies {@code _id} values as bytes. Decoding would mend a string that is not valid UTF-8, and so miss its document. */
public final class Ids {
    private static final String ID = "_id";
    private static final byte[] ID_BYTES = ID.getBytes(StandardCharsets.UTF_8);
    private static final int USUAL_BYTES = 32;

    private Ids() {}

    /** {@code {_id: value}} */
    public static byte[] only(byte[] document) {
        return only(RawDocument.of(document));
    }

    public static byte[] only(RawDocument document) {
        BsonOutput out = new BsonOutput(USUAL_BYTES);
        int start = out.startDocument();
        copyId(document, ID, out);
        out.endDocument(start);
        return out.toBytes();
    }

    /** Inserts and updates put it there. Only {@code applyOps} can store a document that has it elsewhere. */
    public static boolean isFirst(byte[] document) {
        return isFirst(document, 0);
    }

    public static boolean isFirst(byte[] bytes, int offset) {
        int name = offset + Integer.BYTES + 1;
        return bytes[name - 1] != 0
                && bytes[name] == '_'
                && bytes[name + 1] == 'i'
                && bytes[name + 2] == 'd'
                && bytes[name + 3] == 0;
    }

    /** {@code document} with its {@code _id} in front, or else that of {@code otherwise}. Unchanged if neither has one. */
    public static byte[] putFirst(byte[] document, byte @Nullable [] otherwise) {
        if (isFirst(document)) {
            return document;
        }
        Field own = RawDocument.of(document).find(ID_BYTES);
        Field id = own != null || otherwise == null
                ? own
                : RawDocument.of(otherwise).find(ID_BYTES);
        if (id == null) {
            return document;
        }
        BsonOutput out = new BsonOutput(document.length + (own == null ? id.end() - id.start() : 0));
        int start = out.startDocument();
        out.put(id.bytes(), id.start(), id.end());
        for (Field field : RawDocument.of(document)) {
            if (own == null || field.start() != own.start()) {
                out.put(document, field.start(), field.end());
            }
        }
        out.endDocument(start);
        return out.toBytes();
    }

    /** {@code {$in: [values]}} */
    public static RawBsonDocument among(List<byte[]> documents) {
        BsonOutput out = new BsonOutput(USUAL_BYTES * documents.size());
        int start = out.startDocument();
        startField(BsonType.ARRAY, "$in", out);
        int array = out.startDocument();
        for (int i = 0; i < documents.size(); i++) {
            copyId(RawDocument.of(documents.get(i)), Integer.toString(i), out);
        }
        out.endDocument(array);
        out.endDocument(start);
        return new RawBsonDocument(out.toBytes());
    }

    private static void copyId(RawDocument document, String name, BsonOutput out) {
        Field id = document.require(ID);
        startField(id.type(), name, out);
        out.put(id.bytes(), id.valueStart(), id.end());
    }

    private static void startField(BsonType type, String name, BsonOutput out) {
        byte[] text = name.getBytes(StandardCharsets.UTF_8);
        out.put(type.getValue());
        out.put(text, 0, text.length);
        out.put(0);
    }
}
