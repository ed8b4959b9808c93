package cutline.inspect;

import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.Definitions;
import cutline.past.CollectionAt;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** A time series' indexes in the terms of its measurements, worked out from those of its buckets. */
record TimeSeries(CollectionAt buckets) {
    private static final String META = "meta";

    private static final Pattern MIXED_SETTING = Pattern.compile("(?<=timeseriesBucketsMayHaveMixedSchemaData=)\\w+");

    /** The definition that the server keeps of the user's index lacks what it, or {@code collMod}, set on the buckets'. */
    BsonDocument index(BsonDocument spec) {
        if (!spec.isDocument("originalSpec")) {
            return translated(spec);
        }
        BsonDocument original = spec.getDocument("originalSpec").clone();
        for (String field : List.of("hidden", "2dsphereIndexVersion")) {
            original.compute(field, (name, _) -> spec.get(name));
        }
        return original;
    }

    /** The index that a server gives every new time series with a {@code metaField}, in terms of its buckets. */
    Optional<BsonDocument> defaultIndex() {
        BsonDocument series = buckets.options().getDocument("timeseries");
        if (!series.containsKey("metaField")) {
            return Optional.empty();
        }
        String time = Fields.text(series, "timeField");
        return Optional.of(Fields.of(
                "name", Fields.text(series, "metaField") + "_1_" + time + "_1",
                "key", Fields.of(META, 1, "control.min." + time, 1, "control.max." + time, 1),
                "collation", Definitions.collation(buckets.options())));
    }

    /** Whether a bucket has two types in one field, as old servers wrote them. Its bounds then differ in type. */
    static boolean mixesTypes(byte[] bucket) {
        RawDocument control = RawDocument.of(bucket).require("control").document();
        return differInType(control.require("min"), control.require("max"));
    }

    /** Edits {@code options}. The server keeps this permission among the table's settings, and logs no change to it. */
    static void allowMixedTypes(BsonDocument options) {
        BsonDocument settings = options;
        for (String level : List.of("storageEngine", "wiredTiger")) {
            settings = settings.computeIfAbsent(level, _ -> new BsonDocument()).asDocument();
        }
        String config = settings.getString("configString", new BsonString("")).getValue();
        Matcher setting = MIXED_SETTING.matcher(config);
        settings.putAll(Fields.of(
                "configString",
                setting.find()
                        ? setting.replaceFirst("true")
                        : (config.isEmpty() ? "" : config + ",")
                                + "app_metadata=(timeseriesBucketsMayHaveMixedSchemaData=true)"));
    }

    private static boolean differInType(Field min, Field max) {
        if (min.type().isContainer() && min.type() == max.type()) {
            Iterator<Field> highs = max.document().iterator();
            for (Field low : min.document()) {
                if (!highs.hasNext() || differInType(low, highs.next())) {
                    return true;
                }
            }
            return highs.hasNext();
        }
        return SortKey.of(min)[0] != SortKey.of(max)[0]; // A key starts with its type's rank.
    }

    /** A measurement field is indexed by its bucket's minimum and maximum, which collapse into one field again. */
    private BsonDocument translated(BsonDocument spec) {
        BsonDocument key = new BsonDocument();
        spec.getDocument("key").forEach((path, direction) -> key.putIfAbsent(measurementPath(path), direction));
        return spec.clone().append("key", key);
    }

    private String measurementPath(String bucketPath) {
        if (bucketPath.equals(META) || bucketPath.startsWith(META + ".")) {
            return buckets.options()
                            .getDocument("timeseries")
                            .getString("metaField")
                            .getValue()
                    + bucketPath.substring(META.length());
        }
        return bucketPath.replaceFirst("^(control\\.(min|max)|data)\\.", "");
    }
}
