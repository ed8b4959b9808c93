package cutline.restore.audit;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Rejected;
import cutline.restore.fence.Hosts;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A group's whole oplog after one time. A primary that was synced since lacks its start, which a peer then supplies. */
public record OplogSince(Hosts hosts, Endpoint primary, ClusterTime time) {
    private static final Logger LOG = LoggerFactory.getLogger(OplogSince.class);
    public static final String LOCAL = "local";
    public static final String OPLOG = "oplog.rs";
    private static final BsonDocument FIRST_OF_A_SET = Fields.of("op", "n", "o", Fields.of("msg", "initiating set"));
    private static final int PEER_CATCHES_UP_MILLIS = 10_000;

    public static ClusterTime timeOf(BsonDocument entry) {
        return ClusterTime.of(entry.getTimestamp("ts"));
    }

    /** The entries that match, oldest first, and at least the first {@code limit} of them. A limit of 0 means all. */
    List<BsonDocument> find(BsonDocument match, BsonDocument projection, int limit) {
        List<BsonDocument> found = primary.all(LOCAL, query(Fields.of("$gt", time.bson()), match, projection, limit));
        ClusterTime start = startOf(primary);
        if (!start.isAfter(time)) {
            return found;
        }
        BsonDocument earlier = query(Fields.of("$gt", time.bson(), "$lt", start.bson()), match, projection, limit);
        // So that the peer has come that far, and by the same history.
        earlier.putAll(Fields.of(
                "readConcern",
                Fields.of("level", "majority", "afterClusterTime", start.bson()),
                "maxTimeMS",
                PEER_CATCHES_UP_MILLIS));
        List<BsonDocument> fromPeer = hosts.peersOf(primary).stream()
                .flatMap(peer -> ask(peer, earlier).stream())
                .findFirst()
                .orElseThrow(() -> new Failure("no member of a group that answers has its oplog back to " + time
                        + ", so nothing shows that no client wrote since"));
        return Stream.concat(fromPeer.stream(), found.stream()).toList();
    }

    private Optional<List<BsonDocument>> ask(Endpoint peer, BsonDocument query) {
        try {
            List<BsonDocument> found = peer.all(LOCAL, query);
            return startOf(peer).isAfter(time) ? Optional.empty() : Optional.of(found);
        } catch (MongoException | Rejected e) {
            LOG.debug("passing over a peer's oplog", e);
            return Optional.empty();
        }
    }

    /** Ask after a search, as the oplog may lose its start during one. An empty oplog starts at the end of time, and one
     * that has its replica set's first entry at the beginning: a shard that has just joined may be younger than the restore. */
    static ClusterTime startOf(Endpoint member) {
        return member
                .all(LOCAL, Fields.of("find", OPLOG, "projection", Fields.of("ts", 1, "op", 1, "o.msg", 1), "limit", 1))
                .stream()
                .map(first -> first.entrySet().containsAll(FIRST_OF_A_SET.entrySet()) ? ClusterTime.MIN : timeOf(first))
                .findFirst()
                .orElse(ClusterTime.MAX);
    }

    private static BsonDocument query(BsonDocument times, BsonDocument match, BsonDocument projection, int limit) {
        BsonDocument filter = Fields.of("ts", times);
        filter.putAll(match);
        return Fields.of("find", OPLOG, "filter", filter, "projection", projection, "limit", limit);
    }
}
