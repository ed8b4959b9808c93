package cutline.mongo;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoDatabase;
import com.mongodb.connection.ServerDescription;
import com.mongodb.connection.TopologyVersion;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.types.ObjectId;

/**
 * A router or a group's primary, as a restore talks to it. Commands must be safe to repeat: passing errors are retried
 * for a while, and the rest are {@link Rejected}. A command may take any time while its server still answers, and
 * completes other writes.
 */
public final class Endpoint {
    private static final BsonDocument MAJORITY = Fields.of("w", "majority");
    private static final TransactionOptions DURABLE = TransactionOptions.builder()
            .readConcern(ReadConcern.LOCAL)
            .writeConcern(WriteConcern.MAJORITY)
            .build();
    private static final Duration WATCH_EVERY = Duration.ofSeconds(1);
    private static final int WATCHES_BETWEEN_LOOKS_BEHIND = 10;
    private static final Duration HELLO_LIMIT = Duration.ofSeconds(4);
    private static final RetryPolicy<Object> RETRY = RetryPolicy.builder()
            .handleIf(ServerErrors::passes)
            .withBackoff(Duration.ofMillis(50), Duration.ofSeconds(1))
            .withMaxAttempts(-1)
            .withMaxDuration(Duration.ofSeconds(5))
            .build();

    private final Server server;
    private final Runnable keepAlive;
    private final Function<Duration, Optional<String>> behindRouter;
    private final CommandLimit limit;
    private final WriteWatch writes = new WriteWatch();
    private final Supplier<Boolean> anonymous = Suppliers.memoize(this::isAnonymous);

    /** {@code keepAlive} runs before each command and during long ones, and may throw to stop them. */
    public Endpoint(Server server, Runnable keepAlive) {
        this(server, keepAlive, _ -> Optional.empty());
    }

    /**
     * For a router. It waits five minutes for a primary that lost power, and for ever for a frozen one, so a call ends if
     * {@code behindRouter}, given how long the call has lasted, names a group's {@link #obstacleSince obstacle}.
     */
    public Endpoint(Server server, Runnable keepAlive, Function<Duration, Optional<String>> behindRouter) {
        this(server, keepAlive, behindRouter, CommandLimit.NONE);
    }

    private Endpoint(
            Server server, Runnable keepAlive, Function<Duration, Optional<String>> behindRouter, CommandLimit limit) {
        this.limit = limit;
        this.server = server;
        this.keepAlive = keepAlive;
        this.behindRouter = behindRouter;
    }

    /** The same server, with a limit on each command that returns no cursor. */
    public Endpoint limitedBy(CommandLimit limit) {
        return new Endpoint(server, keepAlive, behindRouter, limit);
    }

    public Server server() {
        return server;
    }

    /** For a read, or a command that takes no write concern because it always waits for a majority. */
    public BsonDocument run(String db, BsonDocument command) {
        return retrying(() -> send(db, command));
    }

    /**
     * Changes user data or its definition, at majority, past the write block. Through a router it is known to work for
     * create, drop, collMod, rename and the sharding commands; {@code createIndexes} would crash mongos 8.0.
     */
    public BsonDocument change(String db, BsonDocument command) {
        return change(db, command, Set.of());
    }

    /** Write errors with a {@code tolerated} code are left in the reply. The command may name its own write concern. */
    public BsonDocument change(String db, BsonDocument command, Set<Integer> tolerated) {
        BsonDocument durable = durable(command);
        return retrying(() -> write(db, durable, tolerated));
    }

    /**
     * For a change that the server refuses, with one of {@code done}, once it has been made. If it is {@link Rejected} otherwise,
     * no earlier try can still arrive.
     */
    public void changeUnlessDone(String db, BsonDocument command, int... done) {
        BsonDocument durable = durable(command);
        AtomicBoolean unanswered = new AtomicBoolean();
        Runnable attempt = () -> retrying(() -> {
            try {
                return write(db, durable, Set.of());
            } catch (MongoException e) {
                // The driver's own errors have negative codes.
                unanswered.compareAndSet(false, e.getCode() <= 0);
                throw e;
            }
        });
        try {
            Rejected.unless(attempt, done);
        } catch (Rejected rejected) {
            throw unanswered.get() ? new MongoException("an earlier try was not answered", rejected) : rejected;
        }
    }

    /** For a change that must not be on its way twice. */
    public BsonDocument changeOnce(String db, BsonDocument command) {
        return send(db, durable(command));
    }

    private BsonDocument durable(BsonDocument command) {
        BsonDocument durable = bypassing(command);
        durable.putIfAbsent("writeConcern", MAJORITY);
        return durable;
    }

    /** Changes, at majority, something that the write block does not cover. */
    public BsonDocument configure(String db, BsonDocument command) {
        return retrying(() -> configureOnce(db, command));
    }

    /** For a command that fails if it is repeated. */
    public BsonDocument configureOnce(String db, BsonDocument command) {
        return write(db, copy(command).append("writeConcern", MAJORITY), Set.of());
    }

    /** Returns once a majority of the group holds all that its primary held at the call, with a time after all that. */
    public ClusterTime awaitMajority() {
        return ClusterTime.of(configure(Server.ADMIN, NoOp.command()).getTimestamp("operationTime"));
    }

    /** A value that changes with every election in the group. Throws if the member that answers is no longer primary. */
    public String election() {
        BsonValue id = run(Server.ADMIN, Server.command("hello")).get("electionId");
        if (id == null) {
            throw new MongoException("the primary has stepped down");
        }
        return id.asObjectId().getValue().toHexString();
    }

    /** Whether the group's primary took office within {@code span}. False while it has none, or none that answers. */
    public boolean wasElectedWithin(Duration span) {
        try {
            BsonDocument status = server.run(Server.ADMIN, Server.command("replSetGetStatus"), HELLO_LIMIT);
            long since = status.getDateTime("date").getValue() - span.toMillis();
            return status.getArray("members").stream()
                    .map(BsonValue::asDocument)
                    .filter(member -> member.containsKey("self") && member.isDateTime("electionDate"))
                    // The date is cut to the second.
                    .anyMatch(member -> member.getDateTime("electionDate").getValue() + 1000 > since);
        } catch (MongoException unanswered) {
            return false;
        }
    }

    /** Why a router's call that has lasted for {@code span} may be waiting for this group in vain, if it may. */
    public Optional<String> obstacleSince(Duration span) {
        if (wasElectedWithin(span)) {
            return Optional.of("the router may be waiting for a primary that has been replaced");
        }
        try {
            return writes.stallIn(hello());
        } catch (MongoException unanswered) {
            return Optional.empty();
        }
    }

    /** For a router's call that has lasted for {@code span}. */
    boolean isWorthWaitingFor(Duration span) {
        keepAlive.run();
        return behindRouter.apply(span).isEmpty();
    }

    /** Starts a transaction that commits at majority. */
    public static void startTransaction(ClientSession session) {
        session.startTransaction(DURABLE);
    }

    /** One write of a transaction, which only its caller can retry. Returns how many documents it changed. */
    public int writeIn(ClientSession session, String db, BsonDocument command) {
        try {
            BsonDocument reply = server.run(session, db, command);
            ServerErrors.requireWritten(reply, db, command, Set.of());
            return reply.getNumber("nModified", reply.getNumber("n")).intValue();
        } catch (MongoCommandException e) {
            throw ServerErrors.judge(e, db, command);
        }
    }

    /** One read of a transaction, whose result must fit one batch. */
    public List<BsonDocument> firstBatchIn(ClientSession session, String db, BsonDocument command) {
        try {
            return RawDocument.of(server.run(session, db, command))
                    .decode()
                    .getDocument("cursor")
                    .getArray("firstBatch")
                    .stream()
                    .map(BsonValue::asDocument)
                    .toList();
        } catch (MongoCommandException e) {
            throw ServerErrors.judge(e, db, command);
        }
    }

    /** A copy of {@code command} that the write block lets through. With a login, its privileges see to that instead. */
    public BsonDocument bypassing(BsonDocument command) {
        return anonymous.get() ? copy(command).append("mayBypassWriteBlocking", BsonBoolean.TRUE) : copy(command);
    }

    public List<BsonDocument> find(String db, String collection, BsonDocument filter) {
        return all(db, Fields.of("find", collection, "filter", filter));
    }

    /** Everything that a command's cursor returns. */
    public List<BsonDocument> all(String db, BsonDocument command) {
        return retrying(() -> {
            List<BsonDocument> documents = new ArrayList<>();
            scan(db, command, document -> documents.add(RawDocument.of(document).decode()));
            return documents;
        });
    }

    /** Visits what a command's cursor returns, a batch of the command's {@code batchSize} at a time. It does not retry. */
    public void scan(String db, BsonDocument command, Consumer<byte[]> visitor) {
        BsonValue batchSize = command.getDocument("cursor", command).get("batchSize");
        BsonDocument more = batchSize == null ? new BsonDocument() : new BsonDocument("batchSize", batchSize);
        try (RawCursor cursor = watched(() -> server.open(db, command))) {
            cursor.batch().forEach(visitor);
            while (cursor.hasMore()) {
                watched(() -> {
                    cursor.advance(more);
                    return cursor;
                });
                cursor.batch().forEach(visitor);
            }
        } catch (MongoCommandException e) {
            throw ServerErrors.judge(e, db, command);
        }
    }

    private BsonDocument write(String db, BsonDocument command, Set<Integer> tolerated) {
        BsonDocument reply = send(db, command);
        ServerErrors.requireWritten(reply, db, command, tolerated);
        return reply;
    }

    /** For a caller that must know whether an earlier try may still arrive. */
    public BsonDocument send(String db, BsonDocument command) {
        try {
            return watched(
                    () -> server.run(db, command, Duration.ZERO), waited -> limit.check(command.getFirstKey(), waited));
        } catch (MongoCommandException e) {
            throw ServerErrors.judge(e, db, command);
        }
    }

    /** Like {@link #send}, in a session that has the id {@code session} and is used for nothing else. */
    public BsonDocument sendInSession(UUID session, String db, BsonDocument command) {
        return sendInSession(Fields.of("id", session), db, command);
    }

    /** The same with a whole {@code lsid}, which may be another user's. */
    public BsonDocument sendInSession(BsonDocument session, String db, BsonDocument command) {
        MongoDatabase untimed = server.client().getDatabase(db).withTimeout(0, TimeUnit.MILLISECONDS);
        try {
            return watched(() -> server.inSession(pooled -> {
                BsonDocument identifier = pooled.getServerSession().getIdentifier();
                BsonDocument own = identifier.clone();
                identifier.putAll(session);
                try {
                    return Server.send(pooled, untimed, command);
                } finally {
                    identifier.clear();
                    identifier.putAll(own);
                }
            }));
        } catch (MongoCommandException e) {
            throw ServerErrors.judge(e, db, command);
        }
    }

    private <T> T watched(Supplier<T> call) {
        return watched(call, _ -> {});
    }

    /** A frozen process would hold a call with no time limit for ever, so the call ends when another one takes its place. */
    private <T> T watched(Supplier<T> call, Consumer<Duration> whileWaiting) {
        keepAlive.run();
        // Noted before the call: by the first probe, a successor may already be the one that answers.
        Set<ObjectId> addressees = likelyAddressees();
        FutureTask<T> task = new FutureTask<>(call::get);
        Stopwatch waited = Stopwatch.createStarted();
        Thread.startVirtualThread(task);
        try {
            for (int watches = 1; ; watches++) {
                try {
                    return task.get(WATCH_EVERY.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException stillRunning) {
                    BsonDocument hello = hello();
                    if (!addressees.contains(process(hello))) {
                        throw new MongoException("another server has taken the place of the one that was asked");
                    }
                    Optional<String> obstacle = watches % WATCHES_BETWEEN_LOOKS_BEHIND == 0
                            ? behindRouter.apply(waited.elapsed()).or(() -> writes.stallIn(hello))
                            : writes.stallIn(hello);
                    if (obstacle.isPresent() && !task.isDone()) {
                        throw new MongoException(obstacle.get());
                    }
                    keepAlive.run();
                    whileWaiting.accept(waited.elapsed());
                }
            }
        } catch (ExecutionException e) {
            throw Parallel.thrownBy(e);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        } finally {
            task.cancel(true);
        }
    }

    /** Taken from what the driver knows where it can be, which costs no round trip. */
    private Set<ObjectId> likelyAddressees() {
        Set<ObjectId> known = server.client().getClusterDescription().getServerDescriptions().stream()
                .filter(ServerDescription::isPrimary)
                .flatMap(primary -> Stream.ofNullable(primary.getTopologyVersion()))
                .map(TopologyVersion::getProcessId)
                .collect(Collectors.toSet());
        return known.isEmpty() ? Set.of(process(hello())) : known;
    }

    private BsonDocument hello() {
        return server.run(Server.ADMIN, Server.command("hello"), HELLO_LIMIT);
    }

    private static ObjectId process(BsonDocument hello) {
        return hello.getDocument("topologyVersion").getObjectId("processId").getValue();
    }

    private boolean isAnonymous() {
        return run(Server.ADMIN, Server.command("connectionStatus"))
                .getDocument("authInfo")
                .getArray("authenticatedUsers")
                .isEmpty();
    }

    public static <T> T retrying(Supplier<T> call) {
        return Failsafe.with(RETRY).get(call::get);
    }

    private static BsonDocument copy(BsonDocument command) {
        BsonDocument copy = new BsonDocument();
        copy.putAll(command);
        return copy;
    }
}
