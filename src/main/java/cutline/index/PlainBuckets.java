package cutline.index;

import cutline.base.Lossless;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.util.Iterator;
import org.bson.BsonDocument;
import org.bson.BsonType;

/**
 * The buckets of a time series that a server can query rightly without having seen them inserted. From two other kinds
 * it learns, as they are inserted, that a shortcut of its queries is unsafe. It can be told of mixed types, but not of far times.
 */
final class PlainBuckets {
    private static final byte[] CONTROL = Lossless.bytes("control");
    private static final byte[] MIN = Lossless.bytes("min");
    private static final byte[] MAX = Lossless.bytes("max");
    private static final long MILLIS_A_SECOND = 1000;

    private final byte[] timeField;

    PlainBuckets(BsonDocument timeSeriesOptions) {
        timeField = Lossless.bytes(Fields.text(timeSeriesOptions, "timeField"));
    }

    boolean hasMixedTypes(RawDocument bucket) {
        RawDocument control = field(bucket, CONTROL, BsonType.DOCUMENT).document();
        return !haveSameTypes(
                field(control, MIN, BsonType.DOCUMENT).document(),
                field(control, MAX, BsonType.DOCUMENT).document());
    }

    BucketEra eraOf(RawDocument bucket) {
        RawDocument control = field(bucket, CONTROL, BsonType.DOCUMENT).document();
        RawDocument min = field(control, MIN, BsonType.DOCUMENT).document();
        return BucketEra.of(
                Math.floorDiv(field(min, timeField, BsonType.DATE_TIME).longValue(), MILLIS_A_SECOND));
    }

    private static boolean haveSameTypes(RawDocument min, RawDocument max) {
        Iterator<Field> highs = max.iterator();
        for (Field low : min) {
            Field high = highs.hasNext() ? highs.next() : null;
            if (high == null
                    || low.rank() != high.rank()
                    || (low.type().isContainer() && !haveSameTypes(low.document(), high.document()))) {
                return false;
            }
        }
        return !highs.hasNext();
    }

    private static Field field(RawDocument document, byte[] name, BsonType type) {
        Field field = document.find(name);
        if (field == null || field.type() != type) {
            throw new NotWritable("not the form of a bucket");
        }
        return field;
    }
}
