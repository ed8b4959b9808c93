package cutline.inspect;

import cutline.base.Parallel;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import java.util.List;
import java.util.Objects;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** Finds documents by id in one collection at one time. */
public record Lookup(ClusterAt cluster, CollectionAt collection) {
    public record Found(String shard, BsonDocument document) {
        public BsonValue id() {
            return Lookup.id(document);
        }
    }

    /** One id can have a document on each shard, as shards do not compare ids. */
    public List<Found> find(List<BsonValue> ids) {
        return Parallel.flatMap(collection.parts().size(), collection.parts(), part -> findIn(part, ids))
                .toList();
    }

    List<Found> findIn(Part part, List<BsonValue> ids) {
        return cluster.lookup(collection, part, part.keys(ids))
                .map(folded -> new Found(part.shard(), new RawBsonDocument(folded.bytes())))
                .toList();
    }

    public static BsonValue id(BsonDocument document) {
        return Objects.requireNonNull(document.get("_id"));
    }
}
