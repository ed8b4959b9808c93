package cutline.diff;

import cutline.base.ClusterTime;
import cutline.run.Key;
import org.jspecify.annotations.Nullable;

/**
 * A change to one document that a client could see. The two sides differ in their bytes, and one is null where the document
 * did not exist.
 *
 * @param shard the owner of {@code after}, or if there is none, of {@code before}
 * @param twin whether two shards each owned a document with this id just before or just after
 * @param byMove whether no write made it: a range, or the whole collection, passed to a copy that held something else under this id
 * @param document {@linkplain DocumentNumbers which} of those with this id it is, within one reading of the log
 */
@SuppressWarnings("ArrayRecordComponent")
public record Write(
        Key key,
        ClusterTime time,
        String shard,
        byte @Nullable [] before,
        byte @Nullable [] after,
        boolean twin,
        boolean byMove,
        int document) {
    public Write(
            Key key, ClusterTime time, String shard, byte @Nullable [] before, byte @Nullable [] after, boolean twin) {
        this(key, time, shard, before, after, twin, false, 0);
    }

    public ShardTime shardTime() {
        return new ShardTime(shard, time);
    }
}
