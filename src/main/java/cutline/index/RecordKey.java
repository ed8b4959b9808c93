package cutline.index;

import cutline.base.Lossless;
import cutline.bson.RawDocument;
import java.util.List;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** The key of a document in a clustered collection's table: its encoded {@code _id}. One thread may reuse it. */
public final class RecordKey {
    private static final byte[] ID = Lossless.bytes("_id");

    private final KeyEncoder key = new KeyEncoder();
    private final @Nullable Collation collation;
    private final @Nullable PlainBuckets buckets;
    private BucketEra era = BucketEra.USUAL;

    /** For a collection with no collation that is not a time series. */
    public RecordKey() {
        this(new BsonDocument());
    }

    /** @param options the collection's, as {@code listCollections} gives them */
    public RecordKey(BsonDocument options) {
        this(options, IndexSpec.hasCollation(options) ? Collation.UNKNOWN : null);
    }

    private RecordKey(BsonDocument options, @Nullable Collation collation) {
        this.collation = collation;
        buckets = options.isDocument("timeseries") ? new PlainBuckets(options.getDocument("timeseries")) : null;
    }

    /** For text ids under the collection's collation. Each document must first go through {@link #askAhead}. */
    public static RecordKey asking(BsonDocument options, KeyServer server) {
        return new RecordKey(options, new AskedCollation(options.getDocument(IndexSpec.COLLATION), server));
    }

    /** Whether the document can have no key unless a server is {@linkplain #asking asked}. */
    public boolean needsServer(byte[] document) {
        try {
            of(document, 0);
            return false;
        } catch (NotWritable _) {
            return true;
        }
    }

    /** Just these must come next. */
    public void askAhead(List<byte[]> documents) {
        if (collation instanceof AskedCollation asked) {
            documents.forEach(document -> encode(document, 0, asked::note));
            try {
                asked.ask();
            } catch (NotWritable doubt) {
                throw new NotWritable(doubt.reasonInDocument());
            }
        }
    }

    /** @throws NotWritable if the collection must be loaded */
    public RecordKey of(byte[] bytes, int document) {
        encode(bytes, document, collation);
        return this;
    }

    private void encode(byte[] bytes, int document, @Nullable Collation under) {
        try {
            int id = FieldFinder.find(bytes, document, ID);
            if (id == FieldFinder.MISSING) {
                throw new NotWritable("no _id");
            }
            key.start(under);
            key.write(bytes, id);
            if (buckets != null) {
                era = buckets.eraOf(new RawDocument(bytes, document));
            }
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

    /** Whether it is a bucket of the {@link BucketEra#HIDDEN} era. */
    public boolean isHiddenBucket(byte[] bytes, int document) {
        try {
            return buckets != null && buckets.eraOf(new RawDocument(bytes, document)) == BucketEra.HIDDEN;
        } catch (NotWritable _) {
            return false;
        }
    }

    /** That of the last document, if it is a bucket. */
    public BucketEra era() {
        return era;
    }

    public byte[] bytes() {
        return key.output().array();
    }

    public int length() {
        return key.output().size();
    }
}
