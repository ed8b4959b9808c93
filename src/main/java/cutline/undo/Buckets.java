package cutline.undo;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.diff.Write;
import cutline.past.CollectionAt;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** What an undo can tell of a time series' measurements without unpacking them. Its documents are the buckets, each of one {@code metaField} value. */
record Buckets(String timeField, String metaField) {
    private static final Set<String> LISTS_OF_FILTERS = Set.of("$and", "$or", "$nor");

    /** Empty unless it is a time series with a {@code metaField}. */
    static Optional<Buckets> of(CollectionAt collection) {
        return Optional.ofNullable(collection.options().getDocument("timeseries", null))
                .filter(series -> series.containsKey("metaField"))
                .map(series -> new Buckets(Fields.text(series, "timeField"), Fields.text(series, "metaField")));
    }

    /** What all of its measurements have in common. */
    byte[] common(byte[] bucket) {
        BsonValue meta = RawDocument.of(bucket).decodeFor(List.of("meta")).get("meta");
        return RawDocument.of(meta == null ? new BsonDocument() : new BsonDocument(metaField, meta))
                .copy();
    }

    /** Whether {@code filter} says of each measurement what it says of {@link #common}, as it reads none of their other fields. */
    boolean isJudgedWhole(Write write, @Nullable BsonDocument filter) {
        if (filter == null) {
            return true;
        }
        RawDocument clauses = RawDocument.of(CarriedFilter.unpack(filter));
        return isJudgedWhole(write.before(), clauses) && isJudgedWhole(write.after(), clauses);
    }

    private static boolean isJudgedWhole(byte @Nullable [] bucket, RawDocument filter) {
        if (bucket == null) {
            return true;
        }
        RawDocument columns = RawDocument.of(bucket).require("data").document();
        return Streams.stream(filter)
                .allMatch(clause -> LISTS_OF_FILTERS.contains(clause.name())
                        ? Streams.stream(clause.document()).allMatch(each -> isJudgedWhole(bucket, each.document()))
                        : !clause.name().startsWith("$")
                                && columns.find(Splitter.on('.')
                                                .splitToList(clause.name())
                                                .getFirst())
                                        == null);
    }

    boolean losesMeasurements(Write write) {
        return count(write.after()) < count(write.before());
    }

    /** Only a compressed bucket states it. */
    private long count(byte @Nullable [] bucket) {
        if (bucket == null) {
            return 0;
        }
        RawDocument fields = RawDocument.of(bucket);
        Field times = fields.require("data").document().require(timeField);
        return times.type() == BsonType.DOCUMENT
                ? Iterables.size(times.document())
                : fields.require("control").document().require("count").longValue();
    }
}
