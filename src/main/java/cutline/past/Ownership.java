package cutline.past;

import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.past.CollectionAt.Sharding;

/** Which shard owned a document of one sharded collection. A copy on any other is an orphan. Thread-safe. */
public final class Ownership {
    private final ShardKey key;
    private final ChunkTable chunks;

    public Ownership(Sharding sharding) {
        key = ShardKey.of(sharding.key());
        chunks = sharding.chunks();
    }

    public String shardOf(byte[] document) {
        return shardOf(RawDocument.of(document));
    }

    public String shardOf(RawDocument document) {
        return chunks.shardOf(key.ofDocument(document));
    }
}
