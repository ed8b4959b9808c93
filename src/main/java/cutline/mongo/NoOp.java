package cutline.mongo;

import cutline.base.ClusterTime;
import java.time.Duration;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;

/** Makes a group's oplog move. */
public final class NoOp {
    private static final Duration LIMIT = Duration.ofSeconds(3);

    private NoOp() {}

    /**
     * Writes a no-op without waiting for a majority. The time returned is after every write that the group has
     * acknowledged, and after every cluster time that this process has seen.
     */
    public static ClusterTime write(Server primary) {
        BsonDocument note = command().append("writeConcern", new BsonDocument("w", new BsonInt32(1)));
        return ClusterTime.of(primary.run(Server.ADMIN, note, LIMIT).getTimestamp("operationTime"));
    }

    /** It names no write concern. */
    public static BsonDocument command() {
        return Server.command("appendOplogNote").append("data", new BsonDocument("msg", new BsonString("cutline")));
    }
}
