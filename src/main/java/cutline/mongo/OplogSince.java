package cutline.mongo;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.Fields;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A group's whole oplog after one time. A primary that was synced since lacks its start, which a peer then supplies. */
public record OplogSince(Peers peers, Endpoint primary, ClusterTime time) {
    private static final Logger LOG = LoggerFactory.getLogger(OplogSince.class);
    public static final String LOCAL = "local";
    private static final String OPLOG = "oplog.rs";
    private static final BsonDocument FIRST_OF_A_SET = Fields.of("op", "n", "o", Fields.of("msg", "initiating set"));
    private static final int PEER_CATCHES_UP_MILLIS = 10_000;

    public interface Peers {
        List<Endpoint> peersOf(Endpoint primary);
    }

    /** @param whole false if some entries are in no oplog that could be read */
    public record Found(List<BsonDocument> entries, boolean whole) {}

    public static ClusterTime timeOf(BsonDocument entry) {
        return ClusterTime.of(entry.getTimestamp("ts"));
    }

    /** The entries that match, oldest first, and at least the first {@code limit} of them. A limit of 0 means all. */
    public Found search(BsonDocument match, BsonDocument projection, int limit) {
        List<BsonDocument> found = stillOnPrimary(match, projection, limit);
        ClusterTime start = startOf(primary);
        if (!start.isAfter(time)) {
            return new Found(found, true);
        }
        BsonDocument earlier = query(after().append("$lt", start.bson()), match, projection, limit);
        // So that the peer has come that far, and by the same history.
        earlier.putAll(Fields.of(
                "readConcern",
                Fields.of("level", "majority", "afterClusterTime", start.bson()),
                "maxTimeMS",
                PEER_CATCHES_UP_MILLIS));
        return peers.peersOf(primary).stream()
                .flatMap(peer -> ask(peer, earlier).stream())
                .findFirst()
                .map(fromPeer -> new Found(
                        Stream.concat(fromPeer.stream(), found.stream()).toList(), true))
                .orElse(new Found(found, false));
    }

    /** The same for a proof, which fails where it cannot tell. */
    public List<BsonDocument> find(BsonDocument match, BsonDocument projection, int limit) {
        Found found = search(match, projection, limit);
        if (!found.whole()) {
            throw new Failure("no member of a group that answers has its oplog back to " + time
                    + ", so nothing shows that no client wrote since");
        }
        return found.entries();
    }

    /** For a caller that is safe without them: finding none proves nothing. It never waits for a peer. */
    public List<BsonDocument> stillOnPrimary(BsonDocument match, BsonDocument projection, int limit) {
        return primary.all(LOCAL, query(after(), match, projection, limit));
    }

    public List<BsonDocument> stillOnPrimary(BsonDocument match) {
        return stillOnPrimary(match, new BsonDocument(), 0);
    }

    /** What {@code stages} make of the primary's entries that match, up to {@code through}. */
    public Found aggregate(ClusterTime through, BsonDocument match, List<BsonDocument> stages) {
        BsonDocument filter = Fields.of("ts", after().append("$lte", through.bson()));
        filter.putAll(match);
        List<BsonDocument> pipeline = Stream.concat(Stream.of(Fields.of("$match", filter)), stages.stream())
                .toList();
        try {
            List<BsonDocument> found =
                    primary.all(LOCAL, Fields.of("aggregate", OPLOG, "pipeline", pipeline, "cursor", Fields.of()));
            return new Found(found, !startOf(primary).isAfter(time));
        } catch (MongoException e) {
            if (e.getCode() == ErrorCodes.CAPPED_POSITION_LOST) {
                return new Found(List.of(), false);
            }
            throw e;
        }
    }

    /** A forced reconfiguration can lose even what a majority held. */
    public static boolean hasEntryAt(Endpoint member, ClusterTime time) {
        BsonDocument itself = Fields.of("$gte", time.bson(), "$lte", time.bson());
        return !member.all(LOCAL, query(itself, new BsonDocument(), Fields.of("ts", 1), 1))
                .isEmpty();
    }

    private BsonDocument after() {
        return Fields.of("$gt", time.bson());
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
    private static ClusterTime startOf(Endpoint member) {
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
