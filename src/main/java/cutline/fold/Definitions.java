package cutline.fold;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import cutline.base.Lossless;
import cutline.bson.Fields;
import cutline.bson.SortKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * The one rule for whether two definitions are equal: by what they mean. A server may list a definition in another form
 * than it was given, or than another shard has: with defaults filled in, other types of number, its own versions, options
 * that it stored and ignores, and whatever a newer release adds. The order of fields inside a value counts.
 */
public final class Definitions {
    private static final String TTL = IndexSpecs.TTL;
    private static final String COLLATION = "collation";
    private static final BsonDocument NONE = new BsonDocument();
    private static final BsonDocument SIMPLE = Fields.of("locale", "simple");
    private static final BsonDocument OPTION_DEFAULTS = Fields.of(
            "validator",
            NONE,
            "validationLevel",
            "strict",
            "validationAction",
            "error",
            "changeStreamPreAndPostImages",
            Fields.of("enabled", false),
            "size",
            0,
            TTL,
            "off");
    private static final List<String> SERIES_SETTINGS = List.of("timeField", "metaField", "bucketMaxSpanSeconds");
    private static final List<String> INDEX_FLAGS = List.of("unique", "sparse", "hidden", "prepareUnique");
    private static final List<String> INDEX_SETTINGS =
            List.of("key", "partialFilterExpression", "wildcardProjection", TTL);

    /** Settings that only one kind of index heeds, by the word that its key has. Any other may store them, to no effect. */
    private static final Map<String, List<String>> SETTINGS_BY_KIND = Map.of(
            "2d", List.of("bits", "min", "max"),
            "2dsphere", List.of("2dsphereIndexVersion", "coarsestIndexedLevel", "finestIndexedLevel"),
            "text", List.of("weights", "default_language", "language_override", "textIndexVersion"));

    /** A member's encryption is its own affair, and the server keeps notes about a time series among its table's settings. */
    private static final Pattern NOT_CHOSEN = Pattern.compile("\\b(encryption|app_metadata)\\s*=\\s*\\([^)]*\\)");

    private static final String STORAGE = "storageEngine";
    private static final String INDEX_DEFAULTS = "indexOptionDefaults";

    private Definitions() {}

    /** Names an option in which two collections differ. */
    public static Optional<String> differentOption(BsonDocument one, BsonDocument other) {
        return firstDifference(ofOptions(one), ofOptions(other));
    }

    /** Names an index that only one of the lists has, or that they define differently. */
    public static Optional<String> differentIndex(List<BsonDocument> one, List<BsonDocument> other) {
        return firstDifference(ofIndexes(one), ofIndexes(other));
    }

    /** Whatever their names, and apart from the {@code ignored} settings, such as {@code hidden}. */
    public static boolean sameIndex(BsonDocument one, BsonDocument other, String... ignored) {
        return sameValue(ofIndex(one, Set.of(ignored)), ofIndex(other, Set.of(ignored)));
    }

    /** Each is a view's options, or its document in {@code system.views}. A number's type can show in a view's results. */
    public static boolean sameView(BsonDocument one, BsonDocument other) {
        return Arrays.equals(ofView(one), ofView(other));
    }

    /** As the server compares them, which suits shard keys and bounds. */
    public static boolean sameValue(BsonValue one, BsonValue other) {
        return Arrays.equals(SortKey.of(one), SortKey.of(other));
    }

    /** Of a collection, index or view, without the version of the server's collation library. */
    public static BsonDocument collation(BsonDocument definition) {
        BsonDocument collation = definition.getDocument(COLLATION, SIMPLE).clone();
        collation.remove("version");
        return collation;
    }

    private static byte[] ofView(BsonDocument view) {
        return Lossless.encode(Fields.of(
                "on",
                view.get("viewOn", NONE),
                "by",
                view.get("pipeline", new BsonArray()),
                COLLATION,
                collation(view)));
    }

    private static Map<String, BsonValue> ofOptions(BsonDocument options) {
        Map<String, BsonValue> meaning = new HashMap<>();
        OPTION_DEFAULTS.forEach((option, usual) -> meaning.put(option, options.get(option, usual)));
        long max = options.getNumber("max", new BsonInt32(0)).longValue();
        meaning.putAll(Fields.of(
                "max",
                max > 0 && max < Integer.MAX_VALUE ? max : 0,
                "clusteredIndex",
                options.containsKey("clusteredIndex"),
                STORAGE,
                storage(options),
                INDEX_DEFAULTS,
                storage(options.getDocument(INDEX_DEFAULTS, NONE)),
                COLLATION,
                collation(options)));
        if (options.isDocument("timeseries")) {
            // The server derives the validator. Every change of granularity changes the span.
            BsonDocument series = options.getDocument("timeseries");
            meaning.remove("validator");
            meaning.put(
                    "timeseries",
                    new BsonArray(SERIES_SETTINGS.stream()
                            .map(setting -> series.get(setting, NONE))
                            .toList()));
        }
        return meaning;
    }

    private static List<String> storage(BsonDocument definition) {
        String settings = definition.get(STORAGE) instanceof BsonDocument engines
                        && engines.get("wiredTiger") instanceof BsonDocument engine
                        && engine.get("configString") instanceof BsonString text
                ? text.getValue()
                : "";
        return Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(NOT_CHOSEN.matcher(settings).replaceAll(""));
    }

    private static Map<String, BsonValue> ofIndexes(List<BsonDocument> specs) {
        Map<String, BsonValue> meanings = new HashMap<>();
        specs.forEach(spec -> meanings.put(CatalogEntry.indexName(spec), ofIndex(spec, Set.of())));
        return meanings;
    }

    private static BsonDocument ofIndex(BsonDocument stored, Set<String> ignored) {
        BsonDocument spec = IndexSpecs.repaired(stored);
        spec.computeIfPresent(
                "bits",
                (_, bits) -> bits.isNumber() ? new BsonInt32(bits.asNumber().intValue()) : bits);
        Map<String, BsonValue> settings = new TreeMap<>(Fields.of(COLLATION, collation(spec), STORAGE, storage(spec)));
        INDEX_FLAGS.forEach(flag -> settings.putAll(Fields.of(flag, Fields.flag(spec, flag, false))));
        INDEX_SETTINGS.forEach(setting -> settings.put(setting, spec.get(setting, NONE)));
        SETTINGS_BY_KIND.forEach((kind, heeded) -> {
            if (IndexSpecs.isOfKind(spec, kind)) {
                heeded.forEach(setting -> settings.put(setting, spec.get(setting, NONE)));
            }
        });
        settings.keySet().removeAll(ignored);
        BsonDocument meaning = new BsonDocument();
        meaning.putAll(settings);
        return meaning;
    }

    private static Optional<String> firstDifference(Map<String, BsonValue> one, Map<String, BsonValue> other) {
        return Sets.union(one.keySet(), other.keySet()).stream()
                .sorted()
                .filter(name -> !one.containsKey(name)
                        || !other.containsKey(name)
                        || !sameValue(Objects.requireNonNull(one.get(name)), Objects.requireNonNull(other.get(name))))
                .findFirst();
    }
}
