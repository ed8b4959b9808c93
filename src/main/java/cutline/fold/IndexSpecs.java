package cutline.fold;

import cutline.bson.Fields;
import java.util.List;
import java.util.Set;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;

/** What a server makes of a stored index definition. Old servers stored whatever a client sent, and it is still there. */
public final class IndexSpecs {
    public static final String TTL = "expireAfterSeconds";

    private static final List<String> FLAGS =
            List.of("unique", "sparse", "hidden", "prepareUnique", "background", "dropDups");
    private static final Set<String> SETTINGS = Set.of(
            "v",
            "key",
            "name",
            TTL,
            "partialFilterExpression",
            "collation",
            "storageEngine",
            "wildcardProjection",
            "originalSpec",
            "clustered",
            "weights",
            "default_language",
            "language_override",
            "textIndexVersion",
            "2dsphereIndexVersion",
            "coarsestIndexedLevel",
            "finestIndexedLevel",
            "bits",
            "min",
            "max",
            "bucketSize");
    private static final Set<String> KINDS = Set.of("text", "hashed", "2d", "2dsphere", "2dsphere_bucket");

    private IndexSpecs() {}

    /** A copy that means the same, and has nothing that {@code createIndexes} now refuses. A sound one is unchanged. */
    public static BsonDocument repaired(BsonDocument stored) {
        BsonDocument spec = new BsonDocument();
        spec.putAll(stored.clone());
        spec.keySet().removeIf(field -> !SETTINGS.contains(field) && !FLAGS.contains(field));
        for (String flag : FLAGS) {
            spec.computeIfPresent(
                    flag,
                    (_, value) ->
                            value.isBoolean() || value.isNumber() ? value : BsonBoolean.valueOf(isOn(stored, flag)));
        }
        spec.getDocument("key").replaceAll((_, direction) -> isSound(direction) ? direction : new BsonInt32(1));
        spec.computeIfPresent(
                "v", (_, version) -> version.isNumber() && version.asNumber().intValue() > 0 ? version : null);
        if (!isOfKind(spec, "text")) {
            spec.remove("weights");
            BsonDocument key = spec.getDocument("key");
            if (key.size() > 1 && !key.getFirstKey().startsWith("control.")) {
                spec.remove(TTL); // A compound index expires nothing, unless it is on the bounds of buckets.
            }
        }
        if (isOfKind(spec, "2dsphere")) {
            spec.putIfAbsent("2dsphereIndexVersion", new BsonInt32(1));
        }
        spec.computeIfPresent(TTL, (_, seconds) -> seconds(seconds));
        return spec;
    }

    /** {@code kind} is a word in its key, such as {@code 2d}. */
    public static boolean isOfKind(BsonDocument spec, String kind) {
        return spec.getDocument("key").containsValue(new BsonString(kind));
    }

    /** Anything but zero, false or null is on. */
    public static boolean isOn(BsonDocument spec, String flag) {
        BsonValue value = spec.get(flag, BsonBoolean.FALSE);
        return switch (value.getBsonType()) {
            case NULL, UNDEFINED -> false;
            case BOOLEAN, INT32, INT64, DOUBLE, DECIMAL128 -> Fields.flag(spec, flag, false);
            default -> true;
        };
    }

    /** In a key, whatever is neither a kind nor a negative number has always meant ascending. */
    private static boolean isSound(BsonValue direction) {
        return direction.isString()
                ? KINDS.contains(direction.asString().getValue())
                : direction.isNumber() && Math.abs(direction.asNumber().doubleValue()) > 0;
    }

    /** A time that is none, such as NaN, stands for the longest. Read as a number it would be 0, and expire everything. */
    private static BsonValue seconds(BsonValue stored) {
        double seconds = stored.isNumber() ? stored.asNumber().doubleValue() : Double.NaN;
        if (seconds >= 0 && seconds <= Integer.MAX_VALUE) {
            return seconds == Math.floor(seconds) ? stored : new BsonInt32((int) seconds);
        }
        return new BsonInt32(Integer.MAX_VALUE);
    }
}
