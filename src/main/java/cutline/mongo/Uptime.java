package cutline.mongo;

import cutline.base.ClusterTime;
import java.time.Instant;
import org.bson.BsonDocument;

/** While a member's process stays up it cannot run standalone, so its oplog has every write. */
public final class Uptime {
    private Uptime() {}

    /** Whether the process has been up since before {@code time}. {@code latest} is the cluster's time of a moment ago. */
    public static boolean reaches(Server member, ClusterTime time, ClusterTime latest) {
        BsonDocument status = member.run(Server.ADMIN, Server.command("serverStatus"));
        Instant now = Instant.ofEpochMilli(status.getDateTime("localTime").getValue());
        Instant started = now.minusMillis(status.getNumber("uptimeMillis").longValue());
        // A cluster time that is ahead of the member's clock says nothing about how long ago it was.
        return started.isBefore(time.instant()) && !latest.instant().isAfter(now.plusSeconds(1));
    }
}
