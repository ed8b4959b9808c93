package cutline.standby.mirror;

import com.mongodb.MongoException;
import cutline.base.DeadMansSwitch;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.control.Leases;
import cutline.mongo.PinnedConnection;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * Sends {@code dropDatabase}, which fits in no transaction or {@code applyOps}, and so would take effect however late it came.
 * A holder first writes down, behind its fence, the one connection that the command can use. Nobody fills a database of that name
 * again until the reply has come, or the member no longer has that connection. No other client can close it, so a holder
 * that freezes meanwhile is killed as its lease runs out.
 */
record DatabaseDrops(MirrorContext context, MirrorTable table) {
    private static final Duration POLL = Duration.ofMillis(200);

    /** A drop that may still be on its way. */
    public record Unanswered(String dropping, String member, String connection) {}

    void drop(String db) {
        String member = Fields.text(context.primary().run(Server.ADMIN, Server.command("hello")), "me");
        BsonDocument command =
                context.primary().bypassing(Fields.of("dropDatabase", 1, "writeConcern", Fields.of("w", "majority")));
        try (DeadMansSwitch _ = new DeadMansSwitch(Leases.TERM);
                PinnedConnection connection = context.hosts().pin(member)) {
            Unanswered drop = new Unanswered(db, member, connection.name());
            table.put(drop.connection(), Records.toDocument(drop));
            context.heldLease().waiting(() -> {
                connection.write(db, command);
                return drop;
            });
            table.remove(drop.connection());
        }
    }

    /** Throws unless no earlier drop can still reach any of {@code databases}. */
    void requireEnded(Set<String> databases) {
        unanswered().stream()
                .filter(drop -> databases.contains(drop.dropping()))
                .forEach(this::requireEnded);
    }

    /** For a promotion, after which clients choose the names. */
    void requireAllEnded() {
        unanswered().forEach(this::requireEnded);
    }

    /** So that an old drop holds up no promotion when its member is next down. Returns whether none is left. */
    boolean forgetEnded() {
        return unanswered().stream()
                .flatMap(drop -> tryToEnd(drop).stream())
                .toList()
                .isEmpty();
    }

    private void requireEnded(Unanswered drop) {
        Duration start = context.clock().uptime();
        for (Optional<String> risk = tryToEnd(drop); risk.isPresent(); risk = tryToEnd(drop)) {
            // A successor may be quicker than that kill.
            if (context.clock().since(start).compareTo(Leases.TERM) > 0) {
                throw new Refused(risk.get());
            }
            context.heldLease().pause(POLL);
        }
    }

    /** Forgets it, or says why it could still arrive. */
    private Optional<String> tryToEnd(Unanswered drop) {
        Optional<String> risk =
                context.primary().run(Server.ADMIN, Server.command("replSetGetStatus")).getArray("members").stream()
                        .map(BsonValue::asDocument)
                        .filter(member -> Fields.text(member, "name").equals(drop.member()))
                        .findAny()
                        .flatMap(member ->
                                riskOf(drop, member.getNumber("health").intValue() == 1));
        if (risk.isEmpty()) {
            table.remove(drop.connection());
        }
        return risk;
    }

    /** A member that is out of reach may only be frozen or cut off, and come back with its connections. */
    private Optional<String> riskOf(Unanswered drop, boolean isUp) {
        String harm = "could still drop the database " + drop.dropping();
        Optional<String> unknown = Optional.of("a command that was sent to " + drop.member() + " " + harm
                + "; bring that member back, or stop it for good and remove it from its replica set");
        try {
            return isUp
                    ? PinnedConnection.holders(context.hosts().direct(drop.member()), drop.connection()).stream()
                            .findFirst()
                            .map(holder -> "an agent that stalled, connected from " + holder + ", " + harm
                                    + "; restart that agent")
                    : unknown;
        } catch (MongoException _) {
            return unknown;
        }
    }

    private List<Unanswered> unanswered() {
        return table.having("dropping").stream()
                .map(row -> Records.fromDocument(row, Unanswered.class))
                .toList();
    }
}
