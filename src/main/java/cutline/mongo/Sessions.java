package cutline.mongo;

import cutline.bson.Fields;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Ends transactions that would hold a restore up until the server timed them out, a minute later. */
public final class Sessions {
    private static final Pattern COLLECTION_LOCK =
            Pattern.compile("\\{\\d+: Collection, \\d+, ([^.]+\\..+)}", Pattern.DOTALL);

    private Sessions() {}

    /**
     * The collections that a group's open transactions have read or written. Only their locks tell, and those are the same
     * for both.
     */
    public static List<String> namespacesInTransactions(Endpoint group) {
        return group.run(Server.ADMIN, Server.command("lockInfo")).getArray("lockInfo").stream()
                .map(BsonValue::asDocument)
                .filter(lock -> lock.getArray("granted").stream().anyMatch(Sessions::isOfTransaction))
                .map(lock -> COLLECTION_LOCK.matcher(Fields.text(lock, "resourceId")))
                .filter(Matcher::matches)
                .map(resource -> resource.group(1))
                .toList();
    }

    private static boolean isOfTransaction(BsonValue grant) {
        return grant.asDocument()
                .getString("debugInfo", new BsonString(""))
                .getValue()
                .startsWith("lsid");
    }

    /** Aborts the transactions whose {@code $currentOp} entry matches. A prepared one is left to its coordinator. */
    public static void abortTransactions(Endpoint group, BsonDocument match) {
        BsonDocument unprepared = Fields.of(
                "transaction.parameters.autocommit",
                false,
                "transaction.timePreparedMicros",
                Fields.of("$exists", false));
        end(group, operations(group, Fields.of("$and", List.of(unprepared, match))));
    }

    /** The transactions that have been prepared for longer than {@code span}. */
    public static List<BsonDocument> preparedFor(Endpoint router, Duration span) {
        long micros = TimeUnit.MICROSECONDS.convert(span);
        return operations(router, Fields.of("transaction.timePreparedMicros", Fields.of("$gte", micros)));
    }

    /** The entries of {@code $currentOp} that match, those of idle transactions included. */
    public static List<BsonDocument> operations(Endpoint group, BsonDocument match) {
        return currentOp(group, "idleSessions", match);
    }

    /** The operations of the server's own threads that have this name. They count as idle while they wait. */
    public static List<BsonDocument> ofThreads(Endpoint group, String name) {
        return currentOp(group, "idleConnections", Fields.of("desc", name, "opid", Fields.of("$exists", true)));
    }

    /** The connections of clients that gave this name, busy or not. */
    static List<BsonDocument> ofApplication(Endpoint process, String name) {
        return currentOp(process, "idleConnections", Fields.of("appName", name));
    }

    private static List<BsonDocument> currentOp(Endpoint group, String alsoListed, BsonDocument match) {
        List<BsonDocument> pipeline = List.of(
                Fields.of("$currentOp", Fields.of("allUsers", true, alsoListed, true)), Fields.of("$match", match));
        return group.all(Server.ADMIN, Fields.of("aggregate", 1, "pipeline", pipeline, "cursor", Fields.of()));
    }

    public static void end(Endpoint group, List<BsonDocument> operations) {
        List<BsonDocument> sessions = operations.stream()
                .filter(operation -> operation.isDocument("lsid"))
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
