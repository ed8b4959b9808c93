package cutline.mongo;

import cutline.bson.Fields;
import cutline.fold.Definitions;
import org.bson.BsonDocument;

/**
 * Turns a stored definition into one that a server accepts, with its meaning intact. A catalog keeps what older servers
 * let in, long after {@code create} has begun to refuse it. Each result is a copy.
 */
public final class Creatable {
    private static final String COLLATION = "collation";

    /** A time series' index keeps the definition that the user gave, which has a collation of its own. */
    private static final String ORIGINAL_SPEC = "originalSpec";

    private Creatable() {}

    /** For {@code create} on {@code target}. The server derives a time series' validator and clustering itself. */
    public static BsonDocument options(BsonDocument stored, Release target) {
        BsonDocument options = withoutCollationVersion(stored);
        if (options.containsKey("timeseries")) {
            options.remove("validator");
            options.remove("clusteredIndex");
        }
        if (!target.takesAutoIndexId()) {
            options.remove("autoIndexId");
        }
        return options;
    }

    /** For {@code createIndexes}, on a collection that has {@code collectionOptions}. */
    public static BsonDocument index(BsonDocument stored, BsonDocument collectionOptions) {
        BsonDocument spec = withoutCollationVersion(stored);
        spec.remove("ns");
        // A stored index with no collation compares bytes, but a new one would take its collection's.
        boolean canHaveCollation = !spec.isNumber("v") || spec.getNumber("v").intValue() > 1;
        if (collectionOptions.containsKey(COLLATION) && canHaveCollation) {
            spec.putIfAbsent(COLLATION, Fields.of("locale", "simple"));
        }
        if (spec.isDocument(ORIGINAL_SPEC)) {
            spec.put(ORIGINAL_SPEC, index(spec.getDocument(ORIGINAL_SPEC), collectionOptions));
        }
        return spec;
    }

    /** For {@code create}, from a view's options. */
    public static BsonDocument view(BsonDocument stored) {
        return withoutCollationVersion(stored);
    }

    /** The target fills in its own version of the collation library. */
    private static BsonDocument withoutCollationVersion(BsonDocument definition) {
        BsonDocument copy = new BsonDocument();
        copy.putAll(definition.clone());
        copy.computeIfPresent(COLLATION, (_, _) -> Definitions.collation(definition));
        return copy;
    }
}
