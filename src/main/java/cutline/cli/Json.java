package cutline.cli;

import cutline.base.ClusterTime;
import java.time.Instant;
import java.util.Collection;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import org.jspecify.annotations.Nullable;

/** Builds what {@code --json} prints: plain JSON, with cluster times as {@code "SECONDS,INCREMENT"}. */
public final class Json {
    private static final JsonWriterSettings PLAIN = JsonWriterSettings.builder()
            .outputMode(JsonMode.RELAXED)
            .timestampConverter(
                    (time, writer) -> writer.writeString(ClusterTime.of(time).toString()))
            .dateTimeConverter((millis, writer) ->
                    writer.writeString(Instant.ofEpochMilli(millis).toString()))
            .build();

    private Json() {}

    /** An object from names and values in turn. A value of no JSON type is written as its text. */
    public static BsonDocument object(@Nullable Object... namesAndValues) {
        BsonDocument object = new BsonDocument();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            object.append(String.valueOf(namesAndValues[i]), value(namesAndValues[i + 1]));
        }
        return object;
    }

    public static String plain(BsonDocument value) {
        return value.toJson(PLAIN);
    }

    private static BsonValue value(@Nullable Object value) {
        return switch (value) {
            case null -> BsonNull.VALUE;
            case BsonValue bson -> bson;
            case Boolean flag -> BsonBoolean.valueOf(flag);
            case Double number -> new BsonDouble(number);
            case Number number -> new BsonInt64(number.longValue());
            case Collection<?> items ->
                new BsonArray(items.stream().map(Json::value).toList());
            default -> new BsonString(value.toString());
        };
    }
}
