package cutline.standby.mirror;

import com.mongodb.MongoException;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.mongo.PinnedConnection;
import cutline.mongo.Server;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;

/**
 * Sends {@code dropDatabase}, which fits in no transaction or {@code applyOps}, and so would take effect however late it came.
 * A holder first writes down, behind its fence, the one connection that the command can use. Nobody fills a database of that name
 * again until the reply has come, or the member no longer has that connection.
 */
record DatabaseDrops(MirrorContext context, MirrorTable table) {
    /** A drop that may still be on its way. */
    public record Unanswered(String dropping, String member, String connection) {}

    void drop(String db) {
        String member = Fields.text(context.primary().run(Server.ADMIN, Server.command("hello")), "me");
        BsonDocument command =
                context.primary().bypassing(Fields.of("dropDatabase", 1, "writeConcern", Fields.of("w", "majority")));
        try (PinnedConnection connection = context.hosts().pin(member)) {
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

    /** For a promotion, after which clients choose the names. A member that is down must not stop it. */
    void requireNoneInSight() {
        for (Unanswered drop : unanswered()) {
            try {
                requireEnded(drop);
            } catch (MongoException _) {
                // The promotion has already made sure of the names that it fills.
            }
        }
    }

    private void requireEnded(Unanswered drop) {
        boolean isMember =
                context.primary().run(Server.ADMIN, Server.command("replSetGetStatus")).getArray("members").stream()
                        .anyMatch(member ->
                                Fields.text(member.asDocument(), "name").equals(drop.member()));
        List<String> holders = isMember
                ? PinnedConnection.holders(context.hosts().direct(drop.member()), drop.connection())
                : List.of();
        if (!holders.isEmpty()) {
            throw new Refused("an agent that stalled, connected from " + holders.getFirst()
                    + ", could still drop the database " + drop.dropping() + "; restart that agent");
        }
        table.remove(drop.connection());
    }

    private List<Unanswered> unanswered() {
        return table.having("dropping").stream()
                .map(row -> Records.fromDocument(row, Unanswered.class))
                .toList();
    }
}
