package cutline.mongo;

import cutline.bson.Fields;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.BsonTimestamp;
import org.bson.types.ObjectId;

/**
 * The fields that a router adds to a command for a shard. Only with them does the shard treat a collection as sharded: it
 * passes over orphans, logs shard keys, tells a resharding of each write, and refuses the command if a range has moved.
 */
public final class ShardVersion {
    private ShardVersion() {}

    /** For a collection that {@code config.collections} does not list. {@code database} is from {@code config.databases}. */
    public static BsonDocument ofUntracked(BsonDocument database) {
        BsonDocument unsharded = Fields.of(
                "e", new BsonObjectId(new ObjectId(new byte[12])),
                "t", new BsonTimestamp(),
                "v", new BsonTimestamp());
        return Fields.of("databaseVersion", database.getDocument("version"), "shardVersion", unsharded);
    }

    /** @param lastmod the highest among the shard's chunks of {@code collection}, which is from {@code config.collections} */
    public static BsonDocument of(BsonDocument collection, BsonTimestamp lastmod) {
        return Fields.of(
                "shardVersion",
                Fields.of(
                        "e", collection.getObjectId("lastmodEpoch"),
                        "t", collection.getTimestamp("timestamp"),
                        "v", lastmod));
    }
}
