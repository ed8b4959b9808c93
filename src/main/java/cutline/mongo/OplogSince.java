package cutline.mongo;

import com.google.common.collect.Range;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A group's whole oplog after one time. A primary that was synced since lacks its start, which a peer then supplies. */
public record OplogSince(Peers peers, Endpoint primary, ClusterTime time) {
    private static final Logger LOG = LoggerFactory.getLogger(OplogSince.class);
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
        ClusterTime start = MemberOplog.retrying(primary).start();
        if (!start.isAfter(time)) {
            return new Found(found, true);
        }
        Range<ClusterTime> earlier = Range.open(time, start);
        return peers.peersOf(primary).stream()
                // So that the peer has come that far, and by the same history.
                .map(peer -> MemberOplog.retrying(peer)
                        .committedThrough(start)
                        .with("projection", projection, "limit", limit, "maxTimeMS", PEER_CATCHES_UP_MILLIS))
                .flatMap(peer -> ask(peer, earlier, match).stream())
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
        return MemberOplog.retrying(primary)
                .with("projection", projection, "limit", limit)
                .remaining(Range.greaterThan(time), match);
    }

    public List<BsonDocument> stillOnPrimary(BsonDocument match) {
        return stillOnPrimary(match, new BsonDocument(), 0);
    }

    /** What {@code stages} make of the primary's entries that match, up to {@code through}. */
    public Found aggregate(ClusterTime through, BsonDocument match, List<BsonDocument> stages) {
        return collect(MemberOplog.retrying(primary), Range.openClosed(time, time.max(through)), match, stages);
    }

    /** A forced reconfiguration can lose even what a majority held. */
    public static boolean hasEntryAt(Endpoint member, ClusterTime time) {
        return MemberOplog.retrying(member)
                .with("projection", Fields.of("ts", 1))
                .at(time)
                .isPresent();
    }

    private static Optional<List<BsonDocument>> ask(MemberOplog peer, Range<ClusterTime> times, BsonDocument match) {
        try {
            return Optional.of(collect(peer, times, match, List.of()))
                    .filter(Found::whole)
                    .map(Found::entries);
        } catch (MongoException | Rejected e) {
            LOG.debug("passing over a peer's oplog", e);
            return Optional.empty();
        }
    }

    private static Found collect(
            MemberOplog oplog, Range<ClusterTime> times, BsonDocument match, List<BsonDocument> stages) {
        List<BsonDocument> found = new ArrayList<>();
        boolean whole = oplog.search(
                times, match, stages, entry -> found.add(RawDocument.of(entry).decode()));
        return new Found(found, whole);
    }
}
