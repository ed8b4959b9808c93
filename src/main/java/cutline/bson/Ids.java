package cutline.bson;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.bson.BsonType;
import org.bson.RawBsonDocument;

/** Copies {@code _id} values as bytes. Decoding would mend a string that is not valid UTF-8, and so miss its document. */
public final class Ids {
    private static final String ID = "_id";
    private static final int USUAL_BYTES = 32;

    private Ids() {}

    /** {@code {_id: value}} */
    public static byte[] only(byte[] document) {
        return only(RawDocument.of(document));
    }

    public static byte[] only(RawDocument document) {
        Output out = new Output(USUAL_BYTES);
        int start = out.startDocument();
        copyId(document, ID, out);
        out.endDocument(start);
        return out.toBytes();
    }

    /** {@code {$in: [values]}} */
    public static RawBsonDocument among(List<byte[]> documents) {
        Output out = new Output(USUAL_BYTES * documents.size());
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

    private static void copyId(RawDocument document, String name, Output out) {
        Field id = document.require(ID);
        startField(id.type(), name, out);
        out.put(id.bytes(), id.valueStart(), id.end());
    }

    private static void startField(BsonType type, String name, Output out) {
        byte[] text = name.getBytes(StandardCharsets.UTF_8);
        out.put(type.getValue());
        out.put(text, 0, text.length);
        out.put(0);
    }
}
