package cutline.oplog;

import cutline.base.ClusterTime;
import org.bson.BsonDocument;

/** A transaction that a group has prepared, and has not been told the end of. */
public record PreparedTransaction(BsonDocument session, long number, ClusterTime prepared) {
    /** Usually the coordinator's word comes within milliseconds. */
    private static final long PATIENCE_SECONDS = 3;

    /** Whether it is worth asking its coordinator, as of {@code now} in the group's oplog. */
    public boolean isOverdue(ClusterTime now) {
        return now.seconds() - prepared.seconds() >= PATIENCE_SECONDS;
    }
}
