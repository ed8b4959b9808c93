package cutline.restore.files;

import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.past.CollectionAt.Chunk;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import java.util.Arrays;
import java.util.Map;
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
        TreeMap<byte[], Chunk> planned = new TreeMap<>(Arrays::compareUnsigned);
        collection.ranges().forEach(range -> planned.put(ShardKey.ofBound(range.min()), range));
        BsonDocument tracked = hosts.config("collections", Fields.of("_id", collection.staging(operation))).stream()
                .findAny()
                .orElseThrow(() -> misplaced(collection));
        BsonDocument find = Fields.of(
                "find", "chunks",
                "filter", Fields.of("uuid", tracked.getBinary("uuid")),
                "projection", Fields.of("_id", 0, "min", 1, "max", 1, "shard", 1));
        // There can be hundreds of thousands, so they are neither decoded nor kept.
        Endpoint.retrying(() -> {
            hosts.leading().scan(Server.CONFIG, find, chunk -> {
                if (!isAsPlanned(RawDocument.of(chunk), planned)) {
                    throw misplaced(collection);
                }
            });
            return true;
        });
    }

    private static boolean isAsPlanned(RawDocument chunk, TreeMap<byte[], Chunk> planned) {
        Map.Entry<byte[], Chunk> around =
                planned.floorEntry(ShardKey.ofBound(chunk.require("min").document()));
        byte[] max = ShardKey.ofBound(chunk.require("max").document());
        return around != null
                && around.getValue().shard().equals(chunk.require("shard").string())
                && Arrays.compareUnsigned(
                                max, ShardKey.ofBound(around.getValue().max()))
                        <= 0;
    }

    private static Failure misplaced(Planned collection) {
        return new Failure("the staging copy of " + collection.name() + " has a range on another shard than planned");
    }
}
