package cutline.local;

import com.google.common.collect.Lists;
import cutline.base.Clock;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.mongo.Sessions;
import cutline.past.Name;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * The operations and cursors of the one {@code user} who shares a server with Cutline. One that has sorted or grouped
 * documents holds its own copies of them.
 */
record RunningQueries(Endpoint server, String user, Clock clock) {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final BsonDocument PRESENT = Fields.of("$exists", true);

    /** Cutline itself must have no cursor open, as an idle one does not say whose it is. */
    void end() {
        server.run(Server.ADMIN, Fields.of("killAllSessions", List.of(Fields.of("user", user, "db", Server.ADMIN))));
        // The rest is for clients that use no session. An operation can leave a cursor, so those go first.
        endOperations();
        endCursors();
    }

    private void endOperations() {
        List<BsonValue> ids = Lists.transform(
                Sessions.operations(server, Fields.of("effectiveUsers.user", user, "opid", PRESENT)),
                operation -> operation.getNumber("opid"));
        ids.forEach(id -> server.run(Server.ADMIN, Fields.of("killOp", 1, "op", id)));
        BsonDocument killed = Fields.of("opid", Fields.of("$in", ids));
        while (!Sessions.operations(server, killed).isEmpty()) {
            clock.sleep(POLL);
        }
    }

    private void endCursors() {
        List<BsonDocument> pipeline = List.of(
                Fields.of("$currentOp", Fields.of("allUsers", true, "idleCursors", true)),
                Fields.of("$match", Fields.of("cursor.cursorId", PRESENT, "lsid", Fields.of("$exists", false))));
        for (BsonDocument open :
                server.all(Server.ADMIN, Fields.of("aggregate", 1, "pipeline", pipeline, "cursor", Fields.of()))) {
            Name name = Name.parse(Fields.text(open, "ns"));
            BsonValue id = open.getDocument("cursor").getInt64("cursorId");
            server.run(name.db(), Fields.of("killCursors", name.collection(), "cursors", List.of(id)));
        }
    }
}
