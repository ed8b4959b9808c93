package cutline.mongo;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import java.time.Duration;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/**
 * How full one member's oplog is.
 *
 * @param oldest the first entry; once it passes the stored log, that log has a gap
 */
public record OplogSize(ClusterTime oldest, ClusterTime newest, long bytes, long maxBytes, Duration minRetention) {
    public static OplogSize of(Server member) {
        BsonDocument stats = member.run(MemberOplog.DATABASE, Fields.of("collStats", MemberOplog.COLLECTION));
        MemberOplog times = MemberOplog.of(member).with("projection", Fields.of("ts", 1));
        return new OplogSize(
                MemberOplog.timeOf(times.oldest().orElseThrow()),
                MemberOplog.timeOf(times.newest().orElseThrow()),
                stats.getNumber("size").longValue(),
                stats.getNumber("maxSize").longValue(),
                minRetention(member.run(Server.ADMIN, Server.command("serverStatus"))));
    }

    /** By how much it may still grow. One that is kept for a least time has no bound. */
    public static long roomBytes(Server member, Duration patience) {
        BsonDocument stats = member.run(MemberOplog.DATABASE, Fields.of("collStats", MemberOplog.COLLECTION), patience);
        return minRetention(member.run(Server.ADMIN, Server.command("serverStatus"), patience))
                        .isZero()
                ? Math.max(
                        0,
                        stats.getNumber("maxSize", new BsonInt32(0)).longValue()
                                - stats.getNumber("size", new BsonInt32(0)).longValue())
                : Long.MAX_VALUE;
    }

    private static Duration minRetention(BsonDocument serverStatus) {
        double hours = serverStatus
                .getDocument("oplogTruncation", new BsonDocument())
                .getNumber("oplogMinRetentionHours", new BsonInt32(0))
                .doubleValue();
        return Duration.ofSeconds((long) (hours * Duration.ofHours(1).toSeconds()));
    }

    public long bytesPerSecond() {
        return Math.max(1, bytes / Math.max(1, newest.seconds() - oldest.seconds()));
    }

    /** How long it holds an entry, at the rate of the writes that are in it now. */
    public Duration window() {
        return Duration.ofSeconds(Math.max(minRetention.toSeconds(), Math.max(maxBytes, bytes) / bytesPerSecond()));
    }

    /** How long until the entry after {@code storedThrough} is overwritten, if the log is not stored any further. */
    public Duration headroom(ClusterTime storedThrough) {
        return window().minusSeconds(Math.max(0, newest.seconds() - storedThrough.seconds()));
    }

    /**
     * For estimates. Most of an oplog that has yet to fill up may be the load that began it, so of such a one this has only
     * what came after {@code earlier}, if that came more slowly.
     */
    public OplogSize since(OplogSize earlier) {
        boolean young = bytes <= maxBytes / 2 && oldest.equals(earlier.oldest) && bytes > earlier.bytes;
        OplogSize lately = new OplogSize(earlier.newest, newest, bytes - earlier.bytes, maxBytes, minRetention);
        return young && lately.bytesPerSecond() < bytesPerSecond() ? lately : this;
    }
}
