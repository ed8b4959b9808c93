package cutline.restore.plan;

import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Chunk;
import cutline.past.Name;
import java.util.List;
import org.bson.BsonDocument;

/**
 * One collection that the target must hold in the end.
 *
 * @param name its name on the target
 * @param ranges its ranges with the target's shards, neighbours on one shard joined; none if it is not sharded there
 * @param deferred the indexes that are built after the restore, and that {@code source} therefore lacks
 */
public record Planned(Name name, CollectionAt source, List<Chunk> ranges, List<BsonDocument> deferred) {
    public Planned(Name name, CollectionAt source, List<Chunk> ranges) {
        this(name, source, ranges, List.of());
    }

    public boolean isSharded() {
        return !ranges.isEmpty();
    }

    public Name staging(String operation) {
        return name.staging(operation, source.uuid());
    }
}
