package cutline.mongo;

import cutline.bson.Fields;
import cutline.fold.Definitions;
import cutline.fold.IndexSpecs;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * Turns a stored definition into one that a server accepts, with its meaning intact. A catalog keeps what older servers
 * let in, long after {@code create} has begun to refuse it. Each result is a copy.
 */
public final class Creatable {
    private static final String COLLATION = "collation";

    /** A time series' index keeps the definition that the user gave, which has a collation of its own. */
    private static final String ORIGINAL_SPEC = "originalSpec";

    private static final Pattern ENCRYPTION = Pattern.compile("\\bencryption\\s*=\\s*\\([^)]*\\),?");

    private Creatable() {}

    /** For {@code create} on {@code target}. The server derives a time series' validator and clustering itself. */
    public static BsonDocument options(BsonDocument stored, Release target) {
        BsonDocument options = withoutCollationVersion(stored);
        if (options.containsKey("timeseries")) {
            options.remove("validator");
            options.remove("clusteredIndex");
        }
        dropEncryption(options);
        dropEncryption(options.getDocument("indexOptionDefaults", new BsonDocument()));
        if (!target.takesAutoIndexId()) {
            options.remove("autoIndexId");
        }
        return options;
    }

    /** For {@code createIndexes}, on a collection that has {@code collectionOptions}. */
    public static BsonDocument index(BsonDocument stored, BsonDocument collectionOptions) {
        BsonDocument spec = collated(IndexSpecs.repaired(stored), collectionOptions);
        dropEncryption(spec);
        dropEncryption(spec.getDocument(ORIGINAL_SPEC, new BsonDocument()));
        return spec;
    }

    /**
     * What to send for a result of {@link #index}. With an expiry time, the server refuses a text index's stored key as
     * compound. Naming any of its fields gives the same index.
     */
    public static BsonDocument asRequested(BsonDocument spec) {
        if (!spec.containsKey(IndexSpecs.TTL) || !spec.getDocument("key").containsKey("_fts")) {
            return spec;
        }
        return spec.clone().append("key", Fields.of(spec.getDocument("weights").getFirstKey(), "text"));
    }

    /** A table's encryption is the member's own affair, so the setting never had a meaning that could be restored. */
    private static void dropEncryption(BsonDocument definition) {
        BsonDocument none = new BsonDocument();
        definition
                .getDocument("storageEngine", none)
                .getDocument("wiredTiger", none)
                .computeIfPresent(
                        "configString",
                        (_, config) -> new BsonString(
                                ENCRYPTION.matcher(config.asString().getValue()).replaceAll("")));
    }

    private static BsonDocument collated(BsonDocument stored, BsonDocument collectionOptions) {
        BsonDocument spec = withoutCollationVersion(stored);
        // A stored index with no collation compares bytes, but a new one would take its collection's.
        boolean canHaveCollation = !spec.isNumber("v") || spec.getNumber("v").intValue() > 1;
        if (collectionOptions.containsKey(COLLATION) && canHaveCollation) {
            spec.putIfAbsent(COLLATION, Fields.of("locale", "simple"));
        }
        if (spec.isDocument(ORIGINAL_SPEC)) {
            spec.put(ORIGINAL_SPEC, collated(spec.getDocument(ORIGINAL_SPEC), collectionOptions));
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
