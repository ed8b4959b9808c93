package cutline.monitor;

import cutline.base.ClusterTime;
import cutline.mongo.Server;
import java.time.Duration;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;

/**
 * How full one member's oplog is.
 *
 * @param oldest the first entry; once it passes the stored log, that log has a gap
 */
record OplogSize(ClusterTime oldest, ClusterTime newest, long bytes, long maxBytes, Duration minRetention) {
    private static final String LOCAL = "local";
    private static final BsonString OPLOG = new BsonString("oplog.rs");

    static OplogSize of(Server member) {
        BsonDocument stats = member.run(LOCAL, new BsonDocument("collStats", OPLOG));
        double minHours = member.run(Server.ADMIN, Server.command("serverStatus"))
                .getDocument("oplogTruncation", new BsonDocument())
                .getNumber("oplogMinRetentionHours", new BsonInt32(0))
                .doubleValue();
        return new OplogSize(
                end(member, 1),
                end(member, -1),
                stats.getNumber("size").longValue(),
                stats.getNumber("maxSize").longValue(),
                Duration.ofSeconds((long) (minHours * Duration.ofHours(1).toSeconds())));
    }

    long bytesPerSecond() {
        return Math.max(1, bytes / Math.max(1, newest.seconds() - oldest.seconds()));
    }

    /** How long it holds an entry, at the rate of the writes that are in it now. */
    Duration window() {
        return Duration.ofSeconds(Math.max(minRetention.toSeconds(), Math.max(maxBytes, bytes) / bytesPerSecond()));
    }

    /** How long until the entry after {@code storedThrough} is overwritten, if the log is not stored any further. */
    Duration headroom(ClusterTime storedThrough) {
        return window().minusSeconds(Math.max(0, newest.seconds() - storedThrough.seconds()));
    }

    private static ClusterTime end(Server member, int direction) {
        BsonDocument find = new BsonDocument("find", OPLOG)
                .append("sort", new BsonDocument("$natural", new BsonInt32(direction)))
                .append("projection", new BsonDocument("ts", new BsonInt32(1)))
                .append("limit", new BsonInt32(1));
        return ClusterTime.of(member.run(LOCAL, find)
                .getDocument("cursor")
                .getArray("firstBatch")
                .getFirst()
                .asDocument()
                .getTimestamp("ts"));
    }
}
