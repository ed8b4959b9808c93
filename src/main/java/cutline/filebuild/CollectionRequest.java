package cutline.filebuild;

import cutline.archive.Erasure;
import cutline.base.ClusterTime;
import cutline.past.InsertionOrder;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * One collection to build.
 *
 * @param name what the result and messages call it; no other in the request has it
 * @param source null if it holds just {@code documents}
 * @param options as the target's {@code listCollections} will show them
 * @param indexes the specs of those to write, with {@code _id_} unless the collection is clustered
 * @param owned null if it is not sharded on the target, or this group owns every range
 * @param compressor null for the member's own, {@link BuildSettings#compressor}
 */
public record CollectionRequest(
        String name,
        @Nullable Source source,
        List<BsonDocument> documents,
        BsonDocument options,
        List<BsonDocument> indexes,
        @Nullable OwnedRanges owned,
        @Nullable String compressor) {

    /**
     * A collection of the backup, and those of its shards whose documents go to this group.
     *
     * @param erased the documents to leave out, each as {@code {_id: value}}. They are fixed here, so that members build alike
     * @param givesUpOnDuplicates true if a unique table that meets one key twice is given up, where the build would fail
     */
    public record Source(
            String db,
            String collection,
            List<String> shards,
            List<BsonDocument> erased,
            @Nullable Boolean givesUpOnDuplicates) {
        public Source(String db, String collection, List<String> shards, List<BsonDocument> erased) {
            this(db, collection, shards, erased, null);
        }

        public Source(String db, String collection, List<String> shards) {
            this(db, collection, shards, List.of());
        }

        Erasure erasure() {
            return new Erasure(
                    List.of(db + "." + collection), List.of(), erased, ClusterTime.MIN, ClusterTime.MAX, Instant.EPOCH);
        }
    }

    /** The group's ranges on the target. The build fails unless the source's shards owned just these. */
    public record OwnedRanges(BsonDocument shardKey, List<Range> ranges) {}

    public record Range(BsonDocument min, BsonDocument max) {}

    /** A collection that is not in the backup. It has only the index on {@code _id}. */
    public static CollectionRequest holding(String name, List<BsonDocument> documents) {
        BsonDocument id = BsonDocument.parse("{v: 2, key: {_id: 1}, name: '_id_'}");
        return new CollectionRequest(name, null, documents, new BsonDocument(), List.of(id), null, null);
    }

    /** For a caller that has somewhere to put the documents of two shards that share a unique key. */
    public CollectionRequest givingUpOnDuplicates() {
        Source from = Objects.requireNonNull(source);
        Source lenient = new Source(from.db(), from.collection(), from.shards(), from.erased(), true);
        return new CollectionRequest(name, lenient, documents, options, indexes, owned, compressor);
    }

    boolean givesUpOnDuplicates() {
        return source != null && Boolean.TRUE.equals(source.givesUpOnDuplicates());
    }

    boolean keepsInsertionOrder() {
        return InsertionOrder.isKeptBy(options);
    }

    /** Its records are keyed by their ids, as a time series' buckets are. */
    boolean isClustered() {
        return options.containsKey("clusteredIndex") || options.containsKey("timeseries");
    }
}
