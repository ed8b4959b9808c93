package cutline.standby.promotion;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.fence.CommandFence;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.bson.BsonDocument;

/** Hands the server's range deleter each range that a shard has documents in and does not own, as its source's had it. */
public record OrphanRanges(Endpoint primary, String shard, ClusterTime time) {
    public static final String TASKS = "rangeDeletions";
    private static final String ELSEWHERE = "";

    /** {@code source} is what {@code sharding} calls this shard. */
    public List<BsonDocument> tasksFor(CatalogEntry copy, CollectionAt.Sharding sharding, String source) {
        Optional<ShardKeyIndex> index = ShardKeyIndex.of(copy, sharding.key());
        List<CollectionAt.Chunk> foreign =
                sharding.chunks().placed(owner -> owner.equals(source) ? owner : ELSEWHERE).stream()
                        .filter(range -> range.shard().equals(ELSEWHERE))
                        .toList();
        List<CollectionAt.Chunk> held = index.isEmpty()
                ? foreign
                : Parallel.map(
                                Hosts.SIDE_BY_SIDE,
                                foreign,
                                range -> Optional.of(range).filter(_ -> holdsAny(copy, index.get(), range)))
                        .stream()
                        .flatMap(Optional::stream)
                        .toList();
        return held.stream().map(range -> task(copy, sharding.key(), range)).toList();
    }

    /** The shard must have taken up the ranges of their collections. */
    void schedule(CommandFence fence, Collection<BsonDocument> wanted) {
        List<BsonDocument> tasks = wanted.stream()
                .filter(task -> primary.find(Server.CONFIG, TASKS, Fields.of("_id", task.getBinary("_id")))
                        .isEmpty())
                .map(task -> FencedEdit.insert(new Name(Server.CONFIG, TASKS), task))
                .toList();
        if (!tasks.isEmpty()) {
            Rejected.unless(
                    () -> primary.configure(Server.CONFIG, Fields.of("create", TASKS)), ErrorCodes.NAMESPACE_EXISTS);
            fence.write(primary, tasks);
        }
    }

    private boolean holdsAny(CatalogEntry copy, ShardKeyIndex index, CollectionAt.Chunk range) {
        BsonDocument find = index.find(range.min(), range.max());
        find.putAll(Fields.of("returnKey", true, "limit", 1));
        return !primary.all(copy.db(), find).isEmpty();
    }

    private BsonDocument task(CatalogEntry copy, BsonDocument key, CollectionAt.Chunk range) {
        BsonDocument bounds = Fields.of("min", range.min(), "max", range.max());
        UUID id = UUID.nameUUIDFromBytes(
                RawDocument.of(Fields.of("of", copy.uuid(), "range", bounds)).copy());
        BsonDocument task =
                Fields.of("_id", id, "nss", copy.namespace(), "collectionUuid", copy.uuid(), "donorShardId", shard);
        task.putAll(Fields.of(
                "range",
                bounds,
                "whenToClean",
                "now",
                "timestamp",
                time.bson(),
                "numOrphanDocs",
                0L,
                "keyPattern",
                key));
        return task;
    }
}
