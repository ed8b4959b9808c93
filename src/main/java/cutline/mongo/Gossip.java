package cutline.mongo;

import com.mongodb.client.ClientSession;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** Carries the newest signed cluster time from one group's replies into commands for the others. */
final class Gossip {
    private @Nullable BsonDocument newest;

    synchronized void tell(ClientSession session) {
        if (newest != null) {
            session.advanceClusterTime(newest);
        }
    }

    synchronized void learn(ClientSession session) {
        BsonDocument seen = session.getClusterTime();
        if (seen != null
                && (newest == null
                        || seen.getTimestamp("clusterTime").compareTo(newest.getTimestamp("clusterTime")) > 0)) {
            newest = seen;
        }
    }
}
