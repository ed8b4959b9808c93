package cutline.restore.rewind;

import cutline.bson.Field;
import cutline.bson.RawDocument;
import java.util.List;
import org.bson.BsonType;
import org.bson.RawBsonDocument;
import org.bson.io.BasicOutputBuffer;

/** Copies {@code _id} values as bytes. Decoding would mend a string that is not valid UTF-8, and so miss its document. */
final class Ids {
    private static final String ID = "_id";
    private static final int USUAL_BYTES = 32;

    private Ids() {}

    /** {@code {_id: value}} */
    static byte[] only(byte[] document) {
        BasicOutputBuffer out = new BasicOutputBuffer(USUAL_BYTES);
        int start = open(out);
        copyId(document, ID, out);
        close(start, out);
        return out.toByteArray();
    }

    /** {@code {$in: [values]}} */
    static RawBsonDocument among(List<byte[]> documents) {
        BasicOutputBuffer out = new BasicOutputBuffer();
        int start = open(out);
        out.writeByte(BsonType.ARRAY.getValue());
        out.writeCString("$in");
        int array = open(out);
        for (int i = 0; i < documents.size(); i++) {
            copyId(documents.get(i), Integer.toString(i), out);
        }
        close(array, out);
        close(start, out);
        return new RawBsonDocument(out.toByteArray());
    }

    private static void copyId(byte[] document, String name, BasicOutputBuffer out) {
        Field id = RawDocument.of(document).require(ID);
        out.writeByte(id.type().getValue());
        out.writeCString(name);
        out.writeBytes(document, id.valueStart(), id.end() - id.valueStart());
    }

    private static int open(BasicOutputBuffer out) {
        int start = out.getPosition();
        out.writeInt32(0);
        return start;
    }

    private static void close(int start, BasicOutputBuffer out) {
        out.writeByte(0);
        out.writeInt32(start, out.getPosition() - start);
    }
}
