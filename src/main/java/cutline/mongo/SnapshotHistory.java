package cutline.mongo;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import java.time.Duration;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/** How far back a member can be read: five minutes by default, and less after it has synced. */
public final class SnapshotHistory {
    private SnapshotHistory() {}

    /** Its {@code minSnapshotHistoryWindowInSeconds}. Reading the parameter itself would take another privilege. */
    public static Duration window(Server member) {
        return Duration.ofSeconds(member.run(Server.ADMIN, Server.command("serverStatus"))
                .getDocument("wiredTiger", new BsonDocument())
                .getDocument("snapshot-window-settings", new BsonDocument())
                .getNumber("minimum target snapshot window size in seconds", new BsonInt32(0))
                .longValue());
    }

    public static boolean reaches(Server member, ClusterTime time) {
        BsonDocument find = BsonDocument.parse(
                        "{find: 'system.version', limit: 1, projection: {_id: 1}, maxTimeMS: 3000}")
                .append("readConcern", Server.snapshotAt(time));
        try (RawCursor _ = member.open(Server.ADMIN, find)) {
            return true;
        } catch (MongoException e) {
            if (e.getCode() == ErrorCodes.SNAPSHOT_TOO_OLD || e.getCode() == ErrorCodes.SNAPSHOT_UNAVAILABLE) {
                return false;
            }
            throw e;
        }
    }
}
