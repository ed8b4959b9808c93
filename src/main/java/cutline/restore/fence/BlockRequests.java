package cutline.restore.fence;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.OplogSince;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.mongo.Sessions;
import cutline.restore.protocol.Target.Delivery;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells what became of a request to set or lift the write block. The block does not say who set it. But each request has a
 * session of its own, the leading group notes when it first meets a session, and its oplog has every change of the block.
 */
public record BlockRequests(Hosts hosts) {
    private static final Logger LOG = LoggerFactory.getLogger(BlockRequests.class);
    private static final String BLOCK = "user_writes_critical_sections";

    /** Several times the agents' interval. */
    private static final Duration LOOKED_WITHIN = Duration.ofSeconds(30);

    private static final Duration CLOCKS_DIFFER_BY = Duration.ofSeconds(2);

    public static boolean isBlocked(Endpoint group) {
        return !group.find(Server.CONFIG, BLOCK, Fields.of("blockUserWrites", true))
                .isEmpty();
    }

    /** Empty if no server remembers the request, as when it has not come. */
    public Optional<Delivery> delivery(UUID session) {
        return arrival(session)
                .map(arrival -> new Delivery(hasEnded(session), lastChange(arrival, null)))
                .or(() -> stored(session).map(this::justBefore));
    }

    /** A member keeps a session in memory for up to five minutes, also once it has stepped down. */
    private Optional<Instant> arrival(UUID session) {
        Endpoint primary = hosts.leadingPrimary();
        return arrivalAt(primary, session)
                .or(() -> primary.wasElectedWithin(LOOKED_WITHIN)
                        ? hosts.peersOf(primary).stream()
                                .flatMap(peer -> ifAnswered(() -> arrivalAt(peer, session)).stream())
                                .findFirst()
                        : Optional.empty());
    }

    /** A member or a shard that is away must not keep a restore from ending. */
    private static Optional<Instant> ifAnswered(Supplier<Optional<Instant>> question) {
        try {
            return question.get();
        } catch (MongoException | Rejected unanswered) {
            LOG.debug("could not ask after a request for the write block", unanswered);
            return Optional.empty();
        }
    }

    private static Optional<Instant> arrivalAt(Endpoint member, UUID session) {
        return lastUse(member, Server.ADMIN, 1, "$listLocalSessions", Fields.of("_id.id", session));
    }

    /** When a server moved the session from its memory to the cluster's table. */
    private Optional<Instant> stored(UUID session) {
        // A session's key is its id and then its user's. A range of keys spares a scan of the table.
        BsonDocument keys =
                Fields.of("$gt", Fields.of("id", session), "$lt", Fields.of("id", session, "uid", new BsonMaxKey()));
        Function<Endpoint, Optional<Instant>> ask =
                group -> lastUse(group, Server.CONFIG, "system.sessions", "$listSessions", Fields.of("_id", keys));
        if (!hosts.isSharded()) {
            return ask.apply(hosts.leading());
        }
        // A router that started before the table was sharded may find it empty.
        return Parallel.map(
                        Hosts.GROUPS_AT_ONCE,
                        hosts.shards(),
                        shard -> ifAnswered(() -> ask.apply(hosts.shard(shard.name()))))
                .stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    /**
     * The table does not say when a session was used, and a router stores one whose request it has yet to pass on. So
     * this claims only a change that the agents had no time to see, and never that the request has ended.
     */
    private Delivery justBefore(Instant stored) {
        return new Delivery(false, lastChange(stored.minus(LOOKED_WITHIN), stored.plus(CLOCKS_DIFFER_BY)));
    }

    private static Optional<Instant> lastUse(
            Endpoint server, String db, Object table, String listing, BsonDocument match) {
        List<BsonDocument> pipeline =
                List.of(Fields.of(listing, Fields.of("allUsers", true)), Fields.of("$match", match));
        return server.all(db, Fields.of("aggregate", table, "pipeline", pipeline, "cursor", Fields.of())).stream()
                .findAny()
                .map(seen -> Instant.ofEpochMilli(seen.getDateTime("lastUse").getValue()));
    }

    /** The config group goes on with a request whose sender has gone. */
    private boolean hasEnded(UUID session) {
        return Sessions.operations(hosts.leadingPrimary(), Fields.of("lsid.id", session, "active", true))
                        .isEmpty()
                && hosts.config(
                                "sharding_configsvr_coordinators",
                                Fields.of("_id.coordinatorType", "setUserWriteBlockMode"))
                        .isEmpty();
    }

    /** The earliest time if there was none. */
    private ClusterTime lastChange(Instant since, @Nullable Instant until) {
        // A cluster time is never behind its primary's clock, and only that field bounds the search.
        ClusterTime from = ClusterTime.of(since.getEpochSecond() - 1, 0);
        BsonDocument wall = new BsonDocument("$gte", new BsonDateTime(since.toEpochMilli()));
        if (until != null) {
            wall.put("$lte", new BsonDateTime(until.toEpochMilli()));
        }
        BsonDocument filter = Fields.of("ns", Server.CONFIG + "." + BLOCK, "wall", wall);
        return new OplogSince(hosts, hosts.leadingPrimary(), from)
                .stillOnPrimary(filter).stream()
                        .map(OplogSince::timeOf)
                        .max(ClusterTime::compareTo)
                        .orElse(ClusterTime.MIN);
    }
}
