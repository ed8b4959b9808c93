package cutline.index;

import cutline.bson.Fields;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Which servers, collections and indexes Cutline can write files for. Each answer is empty, or a reason for the plan. */
public final class Writable {
    /** Those whose files the tests compare with ours. */
    private static final List<String> SERVERS = List.of("7.0", "8.0", "8.3");

    /** Validators are not run on a restore. */
    private static final Set<String> KNOWN_OPTIONS = Set.of(
            "validator",
            "validationLevel",
            "validationAction",
            "changeStreamPreAndPostImages",
            "uuid",
            "capped",
            "size",
            "max",
            "clusteredIndex",
            "timeseries",
            "expireAfterSeconds",
            "collation");

    private static final String STORAGE = "storageEngine";
    private static final List<String> COMPRESSORS = List.of("snappy", "zstd", "none");
    private static final String TIME_SERIES_COMPRESSOR = "zstd";

    private static final Pattern BUCKET_FLAGS =
            Pattern.compile("app_metadata=\\((timeseries\\w+=(true|false),?)+\\),?");

    private Writable() {}

    /** @param version as {@code buildInfo} gives it */
    public static Optional<String> whyNotServer(String version) {
        return SERVERS.stream().anyMatch(known -> version.startsWith(known + "."))
                ? Optional.empty()
                : Optional.of("the files of MongoDB %s are not known, only those of %s"
                        .formatted(version, String.join(", ", SERVERS)));
    }

    /** A collection with a reason must be loaded. */
    public static Optional<String> whyNotCollection(BsonDocument options) {
        return options.keySet().stream()
                .filter(option -> !KNOWN_OPTIONS.contains(option))
                .filter(option -> !option.equals(STORAGE)
                        || (chosenCompressor(options).isEmpty() && !holdsOnlyBucketFlags(options)))
                .findFirst()
                .map(option -> switch (option) {
                    case STORAGE ->
                        "it has storage options other than a compressor of " + String.join(", ", COMPRESSORS);
                    default -> "it has the option " + option;
                });
    }

    /** Empty if the collection takes its member's usual one. */
    public static Optional<String> compressorOf(BsonDocument options) {
        return chosenCompressor(options)
                .or(() -> options.containsKey("timeseries") ? Optional.of(TIME_SERIES_COMPRESSOR) : Optional.empty());
    }

    /** An index with a reason must be built by the server. If it is the one on {@code _id}, load its collection. */
    public static Optional<String> whyNotIndex(BsonDocument spec) {
        try {
            IndexSpec.of(spec);
            return Optional.empty();
        } catch (NotWritable refused) {
            return Optional.of(refused.reason());
        }
    }

    /** The server keeps some notes on a time series among its storage options. They have no bearing on its table. */
    private static boolean holdsOnlyBucketFlags(BsonDocument options) {
        BsonValue config = options.getDocument(STORAGE)
                .getDocument("wiredTiger", new BsonDocument())
                .get("configString");
        return options.containsKey("timeseries")
                && config instanceof BsonString text
                && BUCKET_FLAGS.matcher(text.getValue()).matches();
    }

    private static Optional<String> chosenCompressor(BsonDocument options) {
        return COMPRESSORS.stream()
                .filter(name -> Fields.of("wiredTiger", Fields.of("configString", "block_compressor=" + name))
                        .equals(options.get(STORAGE)))
                .findAny();
    }
}
