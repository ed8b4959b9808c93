package cutline.checker.act;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import cutline.checker.record.Key;
import cutline.checker.record.Names;
import cutline.checker.record.Seen;
import java.util.Arrays;
import org.bson.BsonBinary;
import org.bson.BsonBinarySubType;
import org.bson.BsonDateTime;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import org.bson.types.Decimal128;
import org.bson.types.ObjectId;

/** The {@code _id} that a key's number stands for. Most collections mix nine types, several of them in random order. */
final class Ids {
    private static final int TYPES = 9;
    private static final int OBJECT_ID_BYTES = 12;
    private static final JsonWriterSettings CANONICAL =
            JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

    private Ids() {}

    static BsonValue of(Key key) {
        int number = key.id();
        if (key.namespace().equals(Names.PARCELS)) {
            return new BsonInt32(number);
        }
        HashCode random = Hashing.murmur3_128().hashInt(number);
        return switch (number % TYPES) {
            case 0 -> new BsonInt32(-number);
            case 1 -> new BsonInt64(number + (1L << Integer.SIZE));
            case 2 -> new BsonDouble(number + 0.5);
            case 3 -> new BsonDecimal128(Decimal128.parse(number + ".00"));
            case 4 -> new BsonString("nº " + random);
            case 5 -> new BsonObjectId(new ObjectId(Arrays.copyOf(random.asBytes(), OBJECT_ID_BYTES)));
            case 6 -> new BsonBinary(BsonBinarySubType.UUID_STANDARD, random.asBytes());
            case 7 -> new BsonDocument("depot", new BsonString("d" + number % 5)).append("n", new BsonInt32(number));
            default -> new BsonDateTime(number);
        };
    }

    /** With the shard key where that is the number, as an upsert needs it. */
    static BsonDocument filter(Key key) {
        BsonDocument filter = new BsonDocument("_id", of(key));
        return key.namespace().equals(Names.LABELS) ? filter.append(Seen.NUMBER, new BsonInt32(key.id())) : filter;
    }

    /** As {@code --id} takes it. */
    static String typed(Key key) {
        String json = new BsonDocument("_id", of(key)).toJson(CANONICAL);
        return json.substring(json.indexOf(':') + 1, json.length() - 1).strip();
    }
}
