package cutline.restore.target;

import cutline.bson.Fields;
import cutline.mongo.Server;
import java.util.List;
import org.bson.BsonDocument;

/** Ends transactions that would hold a restore up until the server timed them out, a minute later. */
public final class Sessions {
    private Sessions() {}

    /** Aborts the transactions whose {@code $currentOp} entry matches. A prepared one is left to its coordinator. */
    public static void abortTransactions(Endpoint group, BsonDocument match) {
        List<BsonDocument> pipeline = List.of(
                Fields.of("$currentOp", Fields.of("allUsers", true, "idleSessions", true)),
                Fields.of("$match", Fields.of("transaction.parameters.autocommit", false)),
                Fields.of("$match", Fields.of("transaction.timePreparedMicros", Fields.of("$exists", false))),
                Fields.of("$match", match));
        List<BsonDocument> sessions =
                group.all(Server.ADMIN, Fields.of("aggregate", 1, "pipeline", pipeline, "cursor", Fields.of())).stream()
                        .map(operation -> Fields.of("lsid", owner(operation.getDocument("lsid"))))
                        .toList();
        // An empty list of patterns would end every session.
        if (!sessions.isEmpty()) {
            group.run(Server.ADMIN, Fields.of("killAllSessionsByPattern", sessions));
        }
    }

    private static BsonDocument owner(BsonDocument lsid) {
        return Fields.of("id", lsid.getBinary("id"), "uid", lsid.getBinary("uid"));
    }
}
