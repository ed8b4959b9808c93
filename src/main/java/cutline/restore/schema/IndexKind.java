package cutline.restore.schema;

import org.bson.BsonDocument;
import org.bson.BsonString;

/** Kinds of index by what the server pays to build one. A build uses one core. */
public enum IndexKind {
    ORDINARY(5.5, 0),
    GEO(48, 3),
    WILDCARD(69, 1.9),
    TEXT(400, 5);

    private final double secondsPerGigabyte;
    private final double writtenSecondsPerGigabyte;

    IndexKind(double secondsPerGigabyte, double writtenSecondsPerGigabyte) {
        this.writtenSecondsPerGigabyte = writtenSecondsPerGigabyte;
        this.secondsPerGigabyte = secondsPerGigabyte;
    }

    public static IndexKind of(BsonDocument spec) {
        BsonDocument key = spec.getDocument("key");
        if (key.containsValue(new BsonString("text"))) {
            return TEXT;
        }
        if (key.keySet().stream().anyMatch(field -> field.endsWith("$**"))) {
            return WILDCARD;
        }
        return key.values().stream()
                        .anyMatch(type ->
                                type.isString() && type.asString().getValue().startsWith("2d"))
                ? GEO
                : ORDINARY;
    }

    /** For documents that consist mostly of the indexed fields, as those that were measured did. */
    public double secondsFor(long documentBytes) {
        return secondsPerGigabyte * documentBytes / 1e9;
    }

    /** What it adds to a restore by files that writes it, on a member with 16 cores. */
    public double secondsToWrite(long documentBytes) {
        return writtenSecondsPerGigabyte * documentBytes / 1e9;
    }
}
