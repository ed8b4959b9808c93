package cutline.open;

import cutline.base.Refused;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.past.CollectionAt;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** Turns a filter of a time series' measurements into one of its buckets. All in a bucket have the same metadata. */
final class BucketFilter {
    private static final Set<String> LOGICAL = Set.of("$and", "$or", "$nor");

    private BucketFilter() {}

    /** @throws Refused if it asks about anything but the metadata */
    static BsonDocument of(BsonDocument filter, CollectionAt series) {
        String meta = series.options()
                .getDocument("timeseries")
                .getString("metaField", new BsonString(""))
                .getValue();
        List<BsonDocument> conditions = new ArrayList<>();
        // One at a time, as a filter may name a field twice.
        RawDocument.of(filter).forEach(field -> {
            String path = field.name();
            BsonValue value = valueOf(field);
            if (LOGICAL.contains(path)
                    && value.isArray()
                    && value.asArray().stream().allMatch(BsonValue::isDocument)) {
                conditions.add(Fields.of(
                        path,
                        value.asArray().stream()
                                .map(each -> of(each.asDocument(), series))
                                .toList()));
            } else if (!meta.isEmpty() && (path.equals(meta) || path.startsWith(meta + "."))) {
                conditions.add(Fields.of("meta" + path.substring(meta.length()), value));
            } else {
                throw new Refused(series.db() + "." + series.visibleName() + " is a time series, of which --where can"
                        + " ask only about the metaField, and not about " + path
                        + "; open it without --where, or leave it out with --except");
            }
        });
        return switch (conditions.size()) {
            case 0 -> new BsonDocument();
            case 1 -> conditions.getFirst();
            default -> Fields.of("$and", conditions);
        };
    }

    private static BsonValue valueOf(Field field) {
        BsonOutput alone = new BsonOutput(0);
        int start = alone.startDocument();
        alone.put(field.bytes(), field.start(), field.end());
        alone.endDocument(start);
        return Objects.requireNonNull(new RawBsonDocument(alone.toBytes()).get(field.name()));
    }
}
