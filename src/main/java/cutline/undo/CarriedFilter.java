package cutline.undo;

import cutline.bson.RawDocument;
import java.util.Arrays;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;

/**
 * A filter on its way through control rows. Those are decoded into maps, which would keep only the last of two clauses with
 * one name. Such a filter goes as bytes, under an operator that no server knows, so an agent that cannot unpack it refuses.
 */
final class CarriedFilter {
    private static final String BYTES = "$filterAsBytes";

    private CarriedFilter() {}

    static BsonDocument pack(BsonDocument filter) {
        byte[] typed = RawDocument.of(filter).copy();
        BsonDocument asMap = new RawBsonDocument(typed).decode(new BsonDocumentCodec());
        return Arrays.equals(typed, RawDocument.of(asMap).copy())
                ? filter
                : new BsonDocument(BYTES, new BsonBinary(typed));
    }

    static BsonDocument unpack(BsonDocument carried) {
        return carried.isBinary(BYTES)
                ? new RawBsonDocument(carried.getBinary(BYTES).getData())
                : carried;
    }
}
