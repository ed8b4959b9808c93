package cutline.restore.fence;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import cutline.bson.Fields;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.mongo.Cluster;
import cutline.mongo.Member;
import cutline.mongo.MongoTable;
import cutline.mongo.ReplicaSetConfig;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The config members that their primary no longer hears from. One that is only cut off from its peers goes on offering
 * itself for reads that it can never answer. So it is put into maintenance, which ends when it is heard from again.
 * A member in maintenance cannot be elected, so it also ends when the group may need that member as its primary.
 */
public record SilentConfigMembers(Cluster cluster) {
    private static final Logger LOG = LoggerFactory.getLogger(SilentConfigMembers.class);
    private static final Duration PROBE = Duration.ofSeconds(1);
    private static final Duration TWO_HEARTBEATS = Duration.ofSeconds(5);
    private static final Duration COMMAND_ARRIVES_WITHIN = Duration.ofSeconds(10);
    private static final String PREFIX = "restore/maintenance/";

    /** The answers of a primary and of a secondary. */
    private static final Set<Integer> NOT_IN_MAINTENANCE = Set.of(95, 96);

    /** It is written before the command, so that any agent can take that back. */
    public record InMaintenance(String host) {}

    /** For how long each has been silent. */
    Map<String, Duration> find() {
        return in(status());
    }

    /** One that refuses connections holds no read up. */
    static Map<String, Duration> in(BsonDocument status) {
        Map<String, Duration> silent = new HashMap<>();
        for (BsonValue each : status.getArray("members")) {
            BsonDocument member = each.asDocument();
            String message =
                    member.getString("lastHeartbeatMessage", new BsonString("")).getValue();
            if (member.isDateTime("lastHeartbeatRecv") && !message.contains("Connection refused")) {
                Duration silence = Duration.ofMillis(status.getDateTime("date").getValue()
                        - member.getDateTime("lastHeartbeatRecv").getValue());
                if (silence.compareTo(TWO_HEARTBEATS) > 0
                        || member.getNumber("health").intValue() == 0) {
                    silent.put(Fields.text(member, "name"), silence);
                }
            }
        }
        return silent;
    }

    /** True if this call did it. The server counts such commands, so the row lets one agent send it. */
    public boolean beginMaintenance(String host) {
        Server member = cluster.connector().direct(host);
        if (!Fields.flag(hello(member), "secondary", false) || isOnlySuccessor(host)) {
            return false;
        }
        Optional<Row<InMaintenance>> earlier = rows().get(host);
        if (earlier.filter(SilentConfigMembers::isRecent).isPresent()
                || rows().writeOver(earlier, host, new InMaintenance(host)).isEmpty()) {
            return false;
        }
        member.run(Server.ADMIN, Fields.of("replSetMaintenance", true), PROBE);
        return true;
    }

    /** The leading group's agents call it every few seconds. */
    public void endMaintenanceOfThoseBack() {
        List<Row<InMaintenance>> listed = rows().list();
        for (Row<InMaintenance> row : listed) {
            String host = row.value().host();
            if (!isRecent(row)
                    && (!find().containsKey(host) || isOnlySuccessor(host))
                    && (endMaintenance(host) || !isMember(host))) {
                rows().delete(row);
            }
        }
    }

    /**
     * Lets a majority that has lost its primary elect another. The rows stay until there is one. An operator's maintenance has
     * no row, and is ended only if no secondary answers to show that.
     */
    public void endMaintenanceWithoutPrimary(Member own) {
        BsonDocument status = status(own.server());
        ListMultimap<String, String> reached = reachedByState(status);
        if (reached.containsKey("PRIMARY") || !reached.containsKey("RECOVERING") || !reachesMajority(status)) {
            return;
        }
        List<String> recovering = reached.get("RECOVERING");
        Set<String> listed = new HashSet<>();
        boolean answered = false;
        for (String secondary : reached.get("SECONDARY")) {
            try {
                if (hello(own.peer(secondary)).containsKey("primary")) {
                    return; // Only this member is cut off from it.
                }
                MongoTable copy = new MongoTable(own.peer(secondary));
                recovering.stream()
                        .filter(host -> copy.hasCopyOf(PREFIX + host))
                        .forEach(listed::add);
                answered = true;
            } catch (MongoException e) {
                LOG.debug("could not ask {}", secondary, e);
            }
        }
        (answered ? listed : recovering).forEach(this::endMaintenance);
    }

    /** One that reaches no majority cannot be elected anyway, and would hold reads up for as long as it served. */
    private boolean isOnlySuccessor(String host) {
        if (hasSuccessorBesides(host)) {
            return false;
        }
        try {
            return reachesMajority(status(cluster.connector().direct(host)));
        } catch (MongoException e) {
            LOG.debug("could not ask {}", host, e);
            return false;
        }
    }

    private static boolean reachesMajority(BsonDocument status) {
        return reachedByState(status).size()
                >= status.getNumber("majorityVoteCount").intValue();
    }

    private boolean hasSuccessorBesides(String host) {
        BsonDocument status = status();
        Set<String> silent = in(status).keySet();
        List<String> electable = ReplicaSetConfig.read(
                        (db, command) -> cluster.config().run(db, command, PROBE))
                .hosts(member -> member.getNumber("priority").doubleValue() > 0);
        return reachedByState(status).get("SECONDARY").stream()
                .anyMatch(other -> !other.equals(host) && electable.contains(other) && !silent.contains(other));
    }

    private static ListMultimap<String, String> reachedByState(BsonDocument status) {
        return status.getArray("members").stream()
                .map(BsonValue::asDocument)
                .filter(member -> member.getNumber("health").intValue() == 1)
                .collect(ImmutableListMultimap.toImmutableListMultimap(
                        member -> Fields.text(member, "stateStr"), member -> Fields.text(member, "name")));
    }

    private static BsonDocument hello(Server member) {
        return member.run(Server.ADMIN, Server.command("hello"), PROBE);
    }

    private boolean endMaintenance(String host) {
        try {
            cluster.connector().direct(host).run(Server.ADMIN, Fields.of("replSetMaintenance", false), PROBE);
            return true;
        } catch (MongoException e) {
            LOG.debug("did not end the maintenance of {}", host, e);
            return e instanceof MongoCommandException && NOT_IN_MAINTENANCE.contains(e.getCode());
        }
    }

    private boolean isMember(String host) {
        return status().getArray("members").stream()
                .anyMatch(member -> Fields.text(member.asDocument(), "name").equals(host));
    }

    private BsonDocument status() {
        return status(cluster.config());
    }

    private static BsonDocument status(Server member) {
        return member.run(Server.ADMIN, Server.command("replSetGetStatus"), PROBE);
    }

    private static boolean isRecent(Row<InMaintenance> row) {
        return row.age().compareTo(COMMAND_ARRIVES_WITHIN) < 0;
    }

    private Rows<InMaintenance> rows() {
        return new Rows<>(cluster.control().table(), PREFIX, InMaintenance.class);
    }
}
