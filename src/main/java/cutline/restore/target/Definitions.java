package cutline.restore.target;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import cutline.bson.Fields;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;

/**
 * Compares a collection's options and indexes by what they mean. A server may list them in another form than it was given:
 * with defaults filled in, other types of number, its own versions, and whatever a newer release adds.
 */
public final class Definitions {
    private static final BsonDocument NONE = new BsonDocument();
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
            Expiry.SECONDS,
            "off");
    private static final List<String> INDEX_FLAGS = List.of("unique", "sparse", "hidden", "prepareUnique");
    private static final List<String> INDEX_SETTINGS = List.of(
            "key", "partialFilterExpression", "wildcardProjection", "weights", "bits", "min", "max", Expiry.SECONDS);

    private Definitions() {}

    /** Names an option in which they differ. */
    public static Optional<String> differentOption(BsonDocument wanted, BsonDocument listed) {
        return firstDifference(ofOptions(wanted), ofOptions(listed));
    }

    /** Names an index that only one of them has, or that they define differently. */
    public static Optional<String> differentIndex(List<BsonDocument> wanted, List<BsonDocument> listed) {
        return firstDifference(ofIndexes(wanted), ofIndexes(listed));
    }

    private static Map<String, BsonValue> ofOptions(BsonDocument options) {
        Map<String, BsonValue> meaning = new HashMap<>();
        OPTION_DEFAULTS.forEach((option, usual) -> meaning.put(option, options.get(option, usual)));
        long max = options.getNumber("max", new BsonInt32(0)).longValue();
        meaning.putAll(Fields.of(
                "max", max > 0 && max < Integer.MAX_VALUE ? max : 0,
                "clusteredIndex", options.containsKey("clusteredIndex"),
                "collation", collation(options)));
        if (options.isDocument("timeseries")) {
            // The server derives the validator. Every change of granularity changes the span.
            meaning.remove("validator");
            meaning.put("timeseries", options.getDocument("timeseries").get("bucketMaxSpanSeconds", NONE));
        }
        return meaning;
    }

    private static Map<String, BsonValue> ofIndexes(List<BsonDocument> specs) {
        Map<String, BsonValue> meanings = new HashMap<>();
        for (BsonDocument spec : specs) {
            BsonDocument meaning = Fields.of("collation", collation(spec));
            INDEX_FLAGS.forEach(flag -> meaning.putAll(Fields.of(flag, Fields.flag(spec, flag, false))));
            INDEX_SETTINGS.forEach(setting -> meaning.put(setting, spec.get(setting, NONE)));
            if (spec.containsKey("weights")) {
                meaning.put("default_language", spec.get("default_language", NONE));
                meaning.put("language_override", spec.get("language_override", NONE));
            }
            meanings.put(CatalogEntry.indexName(spec), meaning);
        }
        return meanings;
    }

    private static BsonDocument collation(BsonDocument definition) {
        return Indexes.withoutCollationVersion(definition).getDocument("collation", Fields.of("locale", "simple"));
    }

    private static Optional<String> firstDifference(Map<String, BsonValue> wanted, Map<String, BsonValue> listed) {
        MapDifference<String, ByteBuffer> difference = Maps.difference(byValue(wanted), byValue(listed));
        return Streams.concat(
                        difference.entriesDiffering().keySet().stream(),
                        difference.entriesOnlyOnLeft().keySet().stream(),
                        difference.entriesOnlyOnRight().keySet().stream())
                .sorted()
                .findFirst();
    }

    private static Map<String, ByteBuffer> byValue(Map<String, BsonValue> meanings) {
        return Maps.transformValues(meanings, meaning -> ByteBuffer.wrap(SortKey.of(meaning)));
    }
}
