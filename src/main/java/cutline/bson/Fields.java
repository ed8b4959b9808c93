package cutline.bson;

import java.util.Collection;
import java.util.UUID;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Writes and reads small documents briefly. */
public final class Fields {
    private Fields() {}

    /** A document from names and values in turn. A value of no BSON type, such as a name, is written as its text. */
    public static BsonDocument of(Object... namesAndValues) {
        BsonDocument document = new BsonDocument();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            document.append((String) namesAndValues[i], value(namesAndValues[i + 1]));
        }
        return document;
    }

    public static String text(BsonDocument document, String field) {
        return document.getString(field).getValue();
    }

    /** Index options may hold a number where a boolean is meant. */
    public static boolean flag(BsonDocument document, String field, boolean whenAbsent) {
        BsonValue value = document.get(field, BsonBoolean.valueOf(whenAbsent));
        return value.isNumber() ? value.asNumber().doubleValue() != 0 : value.equals(BsonBoolean.TRUE);
    }

    private static BsonValue value(Object value) {
        return switch (value) {
            case BsonValue bson -> bson;
            case Boolean flag -> BsonBoolean.valueOf(flag);
            case Integer number -> new BsonInt32(number);
            case Long number -> new BsonInt64(number);
            case Double number -> new BsonDouble(number);
            case UUID uuid -> new BsonBinary(uuid);
            case Collection<?> items ->
                new BsonArray(items.stream().map(Fields::value).toList());
            default -> new BsonString(value.toString());
        };
    }
}
