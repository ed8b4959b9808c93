package cutline.inspect;

import cutline.past.CollectionAt;
import java.util.List;
import org.bson.BsonDocument;

/** A time series' options and indexes in the terms of its measurements, worked out from those of its buckets. */
record TimeSeries(CollectionAt buckets) {
    private static final String META = "meta";

    BsonDocument options() {
        BsonDocument options = buckets.options().clone();
        options.remove("validator");
        options.remove("clusteredIndex");
        return options;
    }

    List<BsonDocument> indexes() {
        return buckets.indexes().stream()
                .map(spec -> spec.isDocument("originalSpec") ? spec.getDocument("originalSpec") : translated(spec))
                .toList();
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
