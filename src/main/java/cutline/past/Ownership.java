package cutline.past;

import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.past.CollectionAt.Chunk;
import cutline.past.CollectionAt.Sharding;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Which shard owned a document of one sharded collection. A copy on any other is an orphan. Thread-safe. */
public final class Ownership {
    private final ShardKey key;
    private final TreeMap<byte[], String> shardFrom = new TreeMap<>(Arrays::compareUnsigned);

    public Ownership(Sharding sharding) {
        key = ShardKey.of(sharding.key());
        String previous = "";
        for (Chunk chunk : sharding.chunks()) {
            if (!chunk.shard().equals(previous)) {
                shardFrom.put(key.ofBound(chunk.min()), chunk.shard());
            }
            previous = chunk.shard();
        }
    }

    /** Only lower bounds are compared, since the last chunk also takes a key that is all MaxKey. */
    public String shardOf(byte[] document) {
        return shardOf(RawDocument.of(document));
    }

    public String shardOf(RawDocument document) {
        Map.Entry<byte[], String> chunk = shardFrom.floorEntry(key.ofDocument(document));
        return Objects.requireNonNull(chunk).getValue();
    }
}
