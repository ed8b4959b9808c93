package cutline.restore.plan;

import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Chunk;
import cutline.past.Name;
import java.util.List;

/**
 * One collection that the target must hold in the end.
 *
 * @param name its name on the target
 * @param ranges its ranges with the target's shards, neighbours on one shard joined; none if it is not sharded there
 */
public record Planned(Name name, CollectionAt source, List<Chunk> ranges) {
    public boolean isSharded() {
        return !ranges.isEmpty();
    }

    public Name staging(String operation) {
        return name.staging(operation, source.uuid());
    }
}
