package cutline.inspect;

import cutline.bson.ShellJson;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.bson.BSONException;
import org.bson.BsonBinary;
import org.bson.BsonBinarySubType;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.json.JsonParseException;
import org.bson.json.JsonWriterSettings;
import org.bson.json.StrictJsonWriter;
import org.bson.types.Decimal128;
import org.bson.types.ObjectId;

/**
 * An {@code _id} as a person typed it. JSON means exactly what it says; other text may mean several things.
 *
 * @param readings what the text may mean, all equally
 * @param nearMisses what the person may have meant, to suggest if nothing has one of the readings
 */
public record TypedId(List<BsonValue> readings, List<BsonValue> nearMisses) {
    private static final Pattern UUID_TEXT = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern LITERAL = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][+-]?\\d+)?|true|false|null");
    /** What looks like a constructor is never a string, as one that is not known would then name another document. */
    private static final Pattern JSON = Pattern.compile("(?s)([{\"']|(new\\s+)?[A-Z][\\w.]*\\().*");

    /** Relaxed Extended JSON, with each UUID in its usual spelling and not in base64. */
    public static final JsonWriterSettings AS_TYPED =
            JsonWriterSettings.builder().binaryConverter(TypedId::writeBinary).build();

    /** Throws {@link IllegalArgumentException} with a message for the person. */
    public static TypedId parse(String typed) {
        String text = typed.strip();
        TypedId stripped = parseStripped(text);
        if (text.equals(typed) || !stripped.readings().contains(new BsonString(text))) {
            return stripped;
        }
        // The spaces may be part of a string.
        List<BsonValue> readings = new ArrayList<>(stripped.readings());
        readings.add(new BsonString(typed));
        return new TypedId(readings, stripped.nearMisses());
    }

    private static TypedId parseStripped(String text) {
        BsonString asString = new BsonString(text);
        if (text.isEmpty()) {
            throw new IllegalArgumentException("the id is empty; for the empty string write '\"\"'");
        } else if (ObjectId.isValid(text)) {
            return new TypedId(List.of(new BsonObjectId(new ObjectId(text)), asString), List.of());
        } else if (UUID_TEXT.matcher(text).matches()) {
            return new TypedId(List.of(new BsonBinary(UUID.fromString(text)), asString), List.of());
        } else if (LITERAL.matcher(text).matches()) {
            BsonValue value = json(text);
            List<BsonValue> near = new ArrayList<>(List.of(asString));
            if (value.isDouble()) {
                near.add(new BsonDecimal128(Decimal128.parse(text)));
            }
            return new TypedId(List.of(value), near);
        } else if (JSON.matcher(text).matches()) {
            BsonValue value = json(text);
            return new TypedId(List.of(value), insides(value));
        }
        return new TypedId(List.of(asString), List.of());
    }

    /** As it can be typed back with only one meaning. */
    public static String show(BsonValue value) {
        String json = new BsonDocument("", value).toJson(AS_TYPED);
        return json.substring("{\"\": ".length(), json.length() - 1);
    }

    private static void writeBinary(BsonBinary binary, StrictJsonWriter json) {
        if (binary.getType() == BsonBinarySubType.UUID_STANDARD.getValue()
                && binary.getData().length == 2 * Long.BYTES) {
            json.writeStartObject();
            json.writeString("$uuid", binary.asUuid().toString());
            json.writeEndObject();
        } else {
            JsonWriterSettings.builder().build().getBinaryConverter().convert(binary, json);
        }
    }

    /** A quoted ObjectId, or a whole filter, is an easy slip. */
    private static List<BsonValue> insides(BsonValue value) {
        if (value.isString() && ObjectId.isValid(value.asString().getValue())) {
            return List.of(new BsonObjectId(new ObjectId(value.asString().getValue())));
        }
        BsonValue inner = value.isDocument() ? value.asDocument().get("_id") : null;
        return inner == null ? List.of() : List.of(inner);
    }

    private static BsonValue json(String text) {
        try {
            // The closing field shows that the text was one whole value.
            BsonDocument parsed = BsonDocument.parse("{id: " + ShellJson.forDriver(text) + ", end: true}");
            if (parsed.size() != 2 || !parsed.containsKey("end")) {
                throw new JsonParseException("there is more after the value");
            }
            return parsed.values().iterator().next();
        } catch (JsonParseException | BSONException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    text + " is not Extended JSON (" + e.getMessage() + "); write an id like"
                            + " '{\"$oid\": \"65a1f0c2e4b0a1b2c3d4e5f6\"}', '\"a string\"' or 42",
                    e);
        }
    }
}
