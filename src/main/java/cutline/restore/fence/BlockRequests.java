package cutline.restore.fence;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.mongo.Sessions;
import cutline.restore.audit.OplogSince;
import cutline.restore.protocol.Target.Delivery;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/**
 * Tells what became of a request to set or lift the write block. The block does not say who set it. But each request has a
 * session of its own, the leading group notes when it first meets a session, and its oplog has every change of the block.
 */
public record BlockRequests(Hosts hosts) {
    private static final String BLOCK = "user_writes_critical_sections";

    public static boolean isBlocked(Endpoint group) {
        return !group.find(Server.CONFIG, BLOCK, Fields.of("blockUserWrites", true))
                .isEmpty();
    }

    /** The primary forgets a session at an election, and within five minutes. The request then seems never to have come. */
    public Optional<Delivery> delivery(UUID session) {
        List<BsonDocument> pipeline = List.of(
                Fields.of("$listLocalSessions", Fields.of("allUsers", true)),
                Fields.of("$match", Fields.of("_id.id", session)));
        return hosts
                .leadingPrimary()
                .all(Server.ADMIN, Fields.of("aggregate", 1, "pipeline", pipeline, "cursor", Fields.of()))
                .stream()
                .findAny()
                .map(seen -> new Delivery(
                        hasEnded(session),
                        lastChangeSince(seen.getDateTime("lastUse")).orElse(ClusterTime.MIN)));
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

    private Optional<ClusterTime> lastChangeSince(BsonDateTime arrival) {
        // A cluster time is never behind its primary's clock, and only that field bounds the search.
        BsonTimestamp from = new BsonTimestamp((int) TimeUnit.MILLISECONDS.toSeconds(arrival.getValue()) - 1, 0);
        BsonDocument filter = Fields.of(
                "ts", Fields.of("$gte", from), "ns", Server.CONFIG + "." + BLOCK, "wall", Fields.of("$gte", arrival));
        return hosts.leadingPrimary().find(OplogSince.LOCAL, OplogSince.OPLOG, filter).stream()
                .map(OplogSince::timeOf)
                .max(ClusterTime::compareTo);
    }
}
