package cutline.mongo;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import cutline.bson.Fields;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Ends transactions that would hold a restore up until the server timed them out, a minute later. */
public final class Sessions {
    private static final Pattern RESOURCE =
            Pattern.compile("\\{\\d+: (Database|Collection), \\d+(?:, (.+))?}", Pattern.DOTALL);

    /** @param name empty for what does not exist outside the transaction */
    private record Lock(boolean onDatabase, Optional<String> name) {}

    private Sessions() {}

    /**
     * Whether an open transaction of a group may have read or written one of {@code namespaces}. Only its locks tell, and those
     * are the same for both. A collection that it creates has no name yet, so it counts if it may be in {@code databases}.
     */
    public static boolean hasTransactionOn(Endpoint group, Predicate<String> databases, Predicate<String> namespaces) {
        return locksByTransaction(group).asMap().values().stream()
                .anyMatch(locks -> locks.stream()
                        .filter(lock -> !lock.onDatabase())
                        .anyMatch(lock -> lock.name()
                                .map(name -> name.contains(".") && namespaces.test(name))
                                .orElseGet(() -> mayBeIn(locks, databases))));
    }

    private static boolean mayBeIn(Collection<Lock> locks, Predicate<String> databases) {
        return locks.stream()
                .filter(Lock::onDatabase)
                .anyMatch(lock -> lock.name().map(databases::test).orElse(true));
    }

    private static Multimap<String, Lock> locksByTransaction(Endpoint group) {
        Multimap<String, Lock> locks = HashMultimap.create();
        for (BsonValue lock :
                group.run(Server.ADMIN, Server.command("lockInfo")).getArray("lockInfo")) {
            Matcher resource = RESOURCE.matcher(Fields.text(lock.asDocument(), "resourceId"));
            for (BsonValue grant : lock.asDocument().getArray("granted")) {
                String holder = grant.asDocument()
                        .getString("debugInfo", new BsonString(""))
                        .getValue();
                if (holder.startsWith("lsid") && resource.matches()) {
                    locks.put(
                            holder,
                            new Lock(resource.group(1).equals("Database"), Optional.ofNullable(resource.group(2))));
                }
            }
        }
        return locks;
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
