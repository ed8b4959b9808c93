package cutline.archive;

import cutline.base.ClusterTime;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;

/**
 * Documents that the store still holds, but that must not come back from any time after {@code after} and up to {@code
 * through}. A later document with one of their ids is another document.
 *
 * @param names each {@code DB.COLLECTION} that their collection has had
 * @param collections each UUID that it has had. A rename keeps the UUID, and a restore or a resharding keeps the name
 * @param ids each as {@code {_id: value}}
 */
public record Erasure(
        List<String> names,
        List<UUID> collections,
        List<BsonDocument> ids,
        ClusterTime after,
        ClusterTime through,
        Instant madeAt) {

    /** Whether it covers any time from {@code from} through {@code to}. */
    public boolean overlaps(ClusterTime from, ClusterTime to) {
        return after.isBefore(to) && !through.isBefore(from);
    }

    public Erasure about(List<String> otherNames, List<UUID> otherCollections) {
        return new Erasure(otherNames, otherCollections, ids, after, through, madeAt);
    }

    public boolean concerns(String namespace, UUID collection) {
        return names.contains(namespace) || collections.contains(collection);
    }
}
