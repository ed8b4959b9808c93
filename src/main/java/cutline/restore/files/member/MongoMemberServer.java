package cutline.restore.files.member;

import com.google.common.collect.Comparators;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.ServerAddress;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Member;
import cutline.mongo.MemberSettings;
import cutline.mongo.MemberStatus;
import cutline.mongo.NoOp;
import cutline.mongo.OplogSize;
import cutline.mongo.OtherMembers;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.files.ArmNotice;
import cutline.restore.files.FileSwapPlan.Destination;
import cutline.restore.files.RestartLosses;
import cutline.restore.files.RunningOutputs;
import cutline.restore.files.TripwireProbe;
import cutline.wiredtiger.swap.StoredCollection;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A real {@code mongod}, as {@link MemberLoop} uses it. */
public final class MongoMemberServer implements MemberServer {
    private static final Logger LOG = LoggerFactory.getLogger(MongoMemberServer.class);
    private static final Duration PROBE = Duration.ofSeconds(2);
    private static final Duration COMMIT_LIMIT = Duration.ofSeconds(5);
    private static final Duration CHECKPOINT_LIMIT = Duration.ofSeconds(10);
    private static final Duration ASK_AGAIN_AFTER = Duration.ofMillis(10);
    private static final int COLLECTIONS_AT_ONCE = 8;
    private static final String STORAGE_STATS = "{$collStats: {storageStats: {}}}";
    /** The rest is tens of kilobytes for each table. */
    private static final String ONLY_COUNTS =
            "{$project: {storageStats: {count: 1, size: 1, 'timeseries.bucketCount': 1}}}";

    private static final String FREEZE = "{replSetFreeze: 120}";
    private static final String SHUT_DOWN = "{shutdown: 1, timeoutSecs: 0}";

    private final Member member;
    private final Member.Place place;
    private final Supervision supervision;
    private final Supplier<Optional<String>> obstacle;

    public MongoMemberServer(
            Member member, Member.Place place, Supervision supervision, Supplier<Optional<String>> obstacle) {
        this.member = member;
        this.place = place;
        this.supervision = supervision;
        this.obstacle = obstacle;
    }

    /** Without logins, a server takes {@code shutdown} only over loopback. */
    public static Server forShutdown(Member member) {
        ServerAddress address = new ServerAddress(member.address());
        if (member.connector().logsIn()
                || List.of("localhost", "127.0.0.1", "::1").contains(address.getHost())) {
            return member.server();
        }
        String loopback = HostAndPort.fromParts(InetAddress.getLoopbackAddress().getHostAddress(), address.getPort())
                .toString();
        Server local = member.connector().direct(loopback);
        BsonValue process = processOf(member.server());
        try {
            if (processOf(local).equals(process)) {
                return local;
            }
        } catch (MongoException e) {
            LOG.debug("nothing answers at {}", loopback, e);
        }
        throw new Refused("without logins it can be stopped only over loopback, and it does not answer at " + loopback);
    }

    /** At its stable time. One that is down or stuck takes none. */
    static void takeCheckpoint(Server server) {
        try {
            server.run(Server.ADMIN, Server.command("fsync"), CHECKPOINT_LIMIT);
        } catch (MongoException e) {
            LOG.debug("its member took no checkpoint", e);
        }
    }

    static BsonDocument storageStats(Server server, String db, String collection) {
        return aggregate(server, new Name(db, collection), STORAGE_STATS)
                .orElseThrow()
                .getDocument("storageStats");
    }

    @Override
    public Optional<String> obstacle() {
        return obstacle.get();
    }

    @Override
    public Optional<String> lossByRestart() {
        return RestartLosses.of(member.server());
    }

    @Override
    public boolean isTakingOutput() {
        // One that serves no reads runs no aggregation, and lists no catalog.
        return condition().filter(Condition::serving).isPresent()
                && !RunningOutputs.on(member.server()).isEmpty();
    }

    @Override
    public Optional<Condition> condition() {
        try {
            MemberStatus status =
                    MemberStatus.parse(member.server().run(Server.ADMIN, Server.command("replSetGetStatus"), PROBE));
            return Optional.of(new Condition(
                    status.isReadable(),
                    status.state().equals("STARTUP2"),
                    status.applied(),
                    Comparators.min(status.applied(), status.committed())));
        } catch (MongoException e) {
            return Optional.empty();
        }
    }

    @Override
    public TripwireDocument tripwire(String operation) {
        return TripwireProbe.hasBallast(member.server(), operation)
                .map(has -> has ? TripwireDocument.WITH_BALLAST : TripwireDocument.WITHOUT_BALLAST)
                .orElse(TripwireDocument.ABSENT);
    }

    @Override
    public List<Optional<CollectionStats>> collectionStats(List<Destination> collections) {
        return Parallel.map(COLLECTIONS_AT_ONCE, collections, this::collectionStats);
    }

    @Override
    public Optional<CollectionStats> collectionStats(Destination collection) {
        Name name = collection.name();
        try {
            BsonDocument stats = aggregate(member.server(), name, STORAGE_STATS, ONLY_COUNTS)
                    .orElseThrow()
                    .getDocument("storageStats");
            BsonDocument counted = stats.getDocument("timeseries", stats);
            long documents = counted.getNumber(counted.containsKey("bucketCount") ? "bucketCount" : "count")
                    .longValue();
            // Read last: if it still has its name, it had it when it was counted.
            return aggregate(member.server(), name, "{$listCatalog: {}}")
                    .map(entry -> StoredCollection.of(entry.getDocument("md")))
                    .filter(stored -> stored.uuid().equals(collection.uuid()))
                    .map(stored -> new CollectionStats(
                            documents, stats.getNumber("size").longValue(), stored));
        } catch (MongoCommandException e) {
            if (e.getCode() == ErrorCodes.NAMESPACE_NOT_FOUND) {
                return Optional.empty();
            }
            throw e;
        }
    }

    @Override
    public Future<Optional<String>> shutDown(boolean handOver, Supplier<Optional<String>> lastObjection) {
        CompletableFuture<Optional<String>> reply = new CompletableFuture<>();
        Thread.startVirtualThread(() -> reply.complete(refusalToStop(handOver, lastObjection, reply)));
        return reply;
    }

    @Override
    public void start() {
        supervision.start(new ServerAddress(member.address()).getPort());
    }

    @Override
    public boolean isDelayed() {
        return askGroup(server -> MemberSettings.of(server, PROBE)).stream()
                .anyMatch(settings -> settings.host().equals(member.host()) && settings.delaySeconds() > 0);
    }

    @Override
    public void freeze() {
        try {
            member.server().run(Server.ADMIN, BsonDocument.parse(FREEZE), PROBE);
        } catch (MongoException e) {
            LOG.debug("its member may still stand for election", e);
        }
    }

    @Override
    public boolean isInMaintenance() {
        try {
            return member
                    .server()
                    .run(Server.ADMIN, Server.command("replSetGetStatus"), PROBE)
                    .getArray("members")
                    .stream()
                    .map(BsonValue::asDocument)
                    .anyMatch(each -> each.containsKey("self") && each.containsKey("maintenanceMode"));
        } catch (MongoException e) {
            return false;
        }
    }

    @Override
    public void setMaintenance(boolean on) {
        try {
            member.server().run(Server.ADMIN, Fields.of("replSetMaintenance", on), PROBE);
        } catch (MongoException e) {
            LOG.debug("its member's maintenance mode may be as it was", e);
        }
    }

    @Override
    public Future<?> requestMaintenance() {
        CompletableFuture<Void> answered = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            boolean hasStarted = false;
            while (!answered.isDone()) {
                try {
                    member.server().run(Server.ADMIN, Fields.of("replSetMaintenance", true), PROBE);
                    answered.complete(null);
                } catch (RuntimeException e) {
                    if (hasStarted) {
                        LOG.debug("its member may still serve reads", e);
                        answered.complete(null);
                    }
                    Uninterruptibles.sleepUninterruptibly(ASK_AGAIN_AFTER);
                    // What failed may have come just too early.
                    hasStarted = condition().isPresent();
                }
            }
        });
        return answered;
    }

    @Override
    public OplogSize oplog() {
        return askGroup(OplogSize::of);
    }

    @Override
    public boolean groupHasArm(ArmNotice notice) {
        return askGroup(server -> TripwireProbe.hasArm(server, notice));
    }

    @Override
    public boolean canBeSpared() {
        List<String> serving = membersIn(place.primary(), "PRIMARY", "SECONDARY");
        List<MemberSettings> voters = MemberSettings.of(place.primary(), PROBE).stream()
                .filter(MemberSettings::votes)
                .toList();
        long others = voters.stream()
                .filter(voter -> serving.contains(voter.host()) && !voter.host().equals(member.host()))
                .count();
        return others > voters.size() / 2;
    }

    @Override
    public boolean commitWrite() {
        BsonDocument note = NoOp.command().append("writeConcern", new BsonDocument("w", new BsonString("majority")));
        try {
            return !place.primary().run(Server.ADMIN, note, COMMIT_LIMIT).containsKey("writeConcernError");
        } catch (MongoException e) {
            return false;
        }
    }

    /** The group may have no primary until this member is back. */
    private <T> T askGroup(Function<Server, T> question) {
        try {
            return question.apply(place.primary());
        } catch (MongoException noPrimary) {
            return OtherMembers.of(member, place).askAny(question);
        }
    }

    private Optional<String> refusalToStop(
            boolean handOver, Supplier<Optional<String>> lastObjection, Future<?> wanted) {
        Server server;
        try {
            server = forShutdown(member);
            if (handOver && member.status().isPrimary()) {
                new HandOver(member).ifPossible();
            }
            Optional<String> objection = lastObjection.get();
            if (objection.isPresent()) {
                return objection;
            }
        } catch (RuntimeException e) {
            return Optional.of(reason(e));
        }
        if (wanted.isCancelled()) {
            return Optional.empty();
        }
        try {
            // Unforced, it is refused during any index build (117), which resumes after a clean stop, and on a lone
            // primary.
            server.run(Server.ADMIN, BsonDocument.parse(SHUT_DOWN).append("force", BsonBoolean.TRUE));
        } catch (MongoCommandException e) {
            if (e.getCode() == ErrorCodes.UNAUTHORIZED) {
                return Optional.of(reason(e));
            }
            LOG.debug("the reply to shutdown", e);
        } catch (RuntimeException connectionClosed) {
            LOG.debug("no reply to shutdown", connectionClosed);
        }
        return Optional.empty();
    }

    static BsonDocument hello(Server server) {
        return server.run(Server.ADMIN, Server.command("hello"), PROBE);
    }

    static List<String> membersIn(Server asked, String... states) {
        return asked.run(Server.ADMIN, Server.command("replSetGetStatus")).getArray("members").stream()
                .map(BsonValue::asDocument)
                .filter(other -> List.of(states).contains(Fields.text(other, "stateStr")))
                .map(other -> Fields.text(other, "name"))
                .toList();
    }

    private static String reason(RuntimeException e) {
        return e instanceof MongoCommandException refusal ? refusal.getErrorMessage() : String.valueOf(e.getMessage());
    }

    private static BsonValue processOf(Server server) {
        return hello(server).getDocument("topologyVersion").getObjectId("processId");
    }

    private static Optional<BsonDocument> aggregate(Server server, Name name, String... stages) {
        BsonDocument command = new BsonDocument("aggregate", new BsonString(name.collection()))
                .append(
                        "pipeline",
                        new BsonArray(Stream.of(stages).map(BsonDocument::parse).toList()))
                .append("cursor", new BsonDocument());
        try (RawCursor cursor = server.open(name.db(), command)) {
            return cursor.batchInPlace().stream().findFirst().map(RawDocument::decode);
        }
    }
}
