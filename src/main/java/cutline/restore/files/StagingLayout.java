package cutline.restore.files;

import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.bson.ShardKey;
import cutline.past.CollectionAt.Chunk;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.bson.BsonDocument;

/**
 * Shows that each range of a staging collection is on the shard that builds it. A shard would take files with documents that
 * it does not own, and a router would hide them. Counting through a router, as a load does, would read everything again.
 */
record StagingLayout(Hosts hosts, String operation) {
    void requireAsPlanned(Planned collection) {
        if (!collection.isSharded()) {
            return;
        }
        ShardKey key = ShardKey.of(
                Objects.requireNonNull(collection.source().sharding()).key());
        TreeMap<byte[], Chunk> planned = new TreeMap<>(Arrays::compareUnsigned);
        collection.ranges().forEach(range -> planned.put(key.ofBound(range.min()), range));
        BsonDocument tracked = hosts.config("collections", Fields.of("_id", collection.staging(operation))).stream()
                .findAny()
                .orElseThrow(() -> misplaced(collection));
        for (BsonDocument chunk : hosts.config("chunks", Fields.of("uuid", tracked.getBinary("uuid")))) {
            Map.Entry<byte[], Chunk> around = planned.floorEntry(key.ofBound(chunk.getDocument("min")));
            if (around == null
                    || !around.getValue().shard().equals(Fields.text(chunk, "shard"))
                    || Arrays.compareUnsigned(
                                    key.ofBound(chunk.getDocument("max")),
                                    key.ofBound(around.getValue().max()))
                            > 0) {
                throw misplaced(collection);
            }
        }
    }

    private static Failure misplaced(Planned collection) {
        return new Failure("the staging copy of " + collection.name() + " has a range on another shard than planned");
    }
}
