package cutline.index;

import cutline.base.Lossless;
import cutline.bson.RawDocument;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** The key of a document in a clustered collection's table: its encoded {@code _id}. One thread may reuse it. */
public final class RecordKey {
    private static final byte[] ID = Lossless.bytes("_id");

    private final KeyEncoder key = new KeyEncoder();
    private final boolean isCollated;
    private final @Nullable PlainBuckets buckets;

    /** For a collection with no collation that is not a time series. */
    public RecordKey() {
        this(new BsonDocument());
    }

    /** @param options the collection's, as {@code listCollections} gives them */
    public RecordKey(BsonDocument options) {
        isCollated = IndexSpec.hasCollation(options);
        buckets = options.isDocument("timeseries") ? new PlainBuckets(options.getDocument("timeseries")) : null;
    }

    /** @throws NotWritable if the collection must be loaded */
    public RecordKey of(byte[] bytes, int document) {
        try {
            int id = FieldFinder.find(bytes, document, ID);
            if (id == FieldFinder.MISSING) {
                throw new NotWritable("no _id");
            }
            key.start(isCollated ? Collation.UNKNOWN : null);
            key.write(bytes, id);
            if (buckets != null) {
                buckets.require(new RawDocument(bytes, document));
            }
            return this;
        } catch (NotWritable doubt) {
            throw new NotWritable(doubt.reasonInDocument());
        }
    }

    /** Whether it is a bucket in which one field has values of several types. {@link #of} refuses one that is malformed. */
    public boolean isMixedBucket(byte[] bytes, int document) {
        try {
            return buckets != null && buckets.hasMixedTypes(new RawDocument(bytes, document));
        } catch (NotWritable _) {
            return false;
        }
    }

    public byte[] bytes() {
        return key.output().array();
    }

    public int length() {
        return key.output().size();
    }
}
