package cutline.cli.output;

import com.google.common.base.Ascii;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import java.time.Instant;
import java.util.Arrays;
import org.bson.BsonDocument;
import org.bson.BsonNull;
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

    /** As {@link Fields#of}, and a value may be null. */
    public static BsonDocument object(@Nullable Object... namesAndValues) {
        return Fields.of(Arrays.stream(namesAndValues)
                .map(value -> value == null ? BsonNull.VALUE : value)
                .toArray());
    }

    public static String plain(BsonDocument value) {
        return value.toJson(PLAIN);
    }

    public static String label(Enum<?> value) {
        return Ascii.toLowerCase(value.name());
    }
}
