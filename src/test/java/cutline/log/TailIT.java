package cutline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Suppliers;
import com.mongodb.ConnectionString;
import com.mongodb.MongoCredential;
import com.mongodb.ReadConcern;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.archive.Unexamined;
import cutline.backup.MongoSource;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.chain.ChainWriter;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.image.ClientWatch;
import cutline.image.ImageCopy;
import cutline.image.ImageRequest;
import cutline.image.ImageState;
import cutline.image.Lag;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.job.Watchdogs;
import cutline.kit.ExpectedFailure;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.mongo.Connector;
import cutline.mongo.MajorityPoint;
import cutline.mongo.Member;
import cutline.mongo.MemberOplog;
import cutline.mongo.Server;
import cutline.mongo.SnapshotHistory;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.RunRef;
import cutline.run.Version;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A tail beside a secondary. Whichever members it reads, it must give exactly the oplog that the group ends up with. */
class TailIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String VERSION = System.getProperty("mongodb", ClusterSpec.DEFAULT_VERSION);
    private static final String ACKNOWLEDGES_ONLY_WHAT_IT_APPLIED = "7.*";
    private static final String STOP_APPLYING = "pauseBatchApplicationBeforeCompletion";
    private static final String STOP_FETCHING = "stopReplProducer";
    private static final String HISTORY = "minSnapshotHistoryWindowInSeconds";
    private static ReplicaSet group;
    private static MongoCredential login;

    private final SkippingClock clock = new SkippingClock();
    private final List<RawBsonDocument> read = new ArrayList<>();
    private final Map<UUID, Unexamined> unexamined = new HashMap<>();
    private Node own;
    private AgentContext context;
    private HeldLease lease;
    private Oplog oplog;
    private Server primary;

    @BeforeAll
    static void start() {
        LocalCluster cluster =
                LAB.cluster(ClusterSpec.replicaSet().version(VERSION).keyFile().testCommands());
        group = cluster.groups().getFirst();
        login = MongoCredential.createScramSha256Credential(
                "sandbox", "admin", Folders.read(cluster.keyFile()).toCharArray());
        // A secondary may not have applied the new user yet.
        Document user = new Document("usersInfo", login.getUserName());
        Await.until(
                "every member to know the login",
                () -> group.members().stream()
                        .noneMatch(member -> member.admin(user)
                                .getList("users", Document.class)
                                .isEmpty()));
    }

    @BeforeEach
    void standBesideASecondary() {
        group.awaitHealthy();
        // Stopping a member that the other syncs from would stop the majority too.
        List<Node> both = group.secondaries();
        String source =
                both.getLast().admin(new Document("replSetGetStatus", 1)).getString("syncSourceHost");
        own = source.equals(both.getFirst().address()) ? both.getLast() : both.getFirst();
        Member member = Member.at(LAB.closing(new Connector(new ConnectionString(own.uri()), login)), own.address());
        Member.Place place = member.locate().orElseThrow();
        primary = place.primary();
        context = new AgentContext(
                member,
                place,
                _ -> {
                    throw new UnsupportedOperationException("a tail needs no store");
                },
                () -> place.cluster().control().controlSnapshot(place.group()),
                clock);
        context.control().leases().all().forEach(context.control().leases()::delete);
        lease = claimLease(context.control());
        oplog = new Oplog(context, lease);
    }

    private HeldLease claimLease(Control control) {
        return new HeldLease(
                control,
                clock,
                control.leases()
                        .claim(Lease.LOG, context.group(), context.member().host(), "test")
                        .orElseThrow());
    }

    @AfterEach
    void itReadEveryEntryOnce() {
        set(group.members(), STOP_APPLYING, "off");
        set(group.members(), STOP_FETCHING, "off");
        set(group.members(), "failCommand", "off");
        List<RawBsonDocument> logged = group.primary()
                .client()
                .getDatabase("local")
                .getCollection("oplog.rs", RawBsonDocument.class)
                .find(Filters.and(
                        Filters.gte("ts", read.getFirst().get("ts")),
                        Filters.lte("ts", read.getLast().get("ts"))))
                .into(new ArrayList<>());
        assertThat(read).isEqualTo(logged);
    }

    @Test
    @DisabledIfSystemProperty(named = "mongodb", matches = ACKNOWLEDGES_ONLY_WHAT_IT_APPLIED)
    void itReadsThePrimaryWhileEverySecondaryTrailsAndThenReturns() {
        Tail tail = tailOwnMember();

        set(group.secondaries(), STOP_APPLYING, "alwaysOn");
        write("unapplied");
        readThrough(tail, "unapplied");
        set(group.secondaries(), STOP_APPLYING, "off");
        assertThat(tailsOn(own)).isZero();

        clock.skip(Duration.ofMinutes(1));
        Await.until("its return", () -> {
            step(tail);
            return tailsOn(own) == 1 && tailsOn(group.primary()) == 0;
        });
        write("back");
        readThrough(tail, "back");
    }

    @Test
    @DisabledIfSystemProperty(named = "mongodb", matches = ACKNOWLEDGES_ONLY_WHAT_IT_APPLIED)
    void itStartsOnThePrimaryAndPassesOverWhatThatRollsBack() {
        Node primary = group.primary();
        List<Node> secondaries = group.secondaries();
        set(secondaries, STOP_APPLYING, "alwaysOn");
        write("held up");
        Tail tail = tailFrom(write("behind it"));
        assertThat(tailsOn(primary)).isOne();
        set(secondaries, STOP_APPLYING, "off");

        set(secondaries, STOP_FETCHING, "alwaysOn");
        // A fetch that was already waiting may still bring this one.
        notes(primary).withWriteConcern(WriteConcern.W1).insertOne(new Document("_id", "in doubt"));
        clock.sleep(Duration.ofSeconds(1));
        notes(primary).withWriteConcern(WriteConcern.JOURNALED.withW(1)).insertOne(new Document("_id", "doomed"));
        step(tail);
        clock.skip(Duration.ofMinutes(1));
        primary.kill();
        set(secondaries, STOP_FETCHING, "off");
        write("after the election");

        readThrough(tail, "after the election");
        primary.start();
        Await.until("the rollback", () -> notes(primary).countDocuments(Filters.eq("doomed")) == 0);
        assertThat(hasRead("doomed")).isFalse();
    }

    @Test
    void aBackupsTimeIsNotThatOfAPrimaryWhichNoMajorityFollows() {
        tailOwnMember();
        Node deposed = group.primary();
        List<Node> secondaries = group.secondaries();
        stopTheMajority();
        Supplier<ClusterTime> successorsWrite = Suppliers.memoize(() -> {
            deposed.kill();
            set(secondaries, STOP_FETCHING, "off");
            ClusterTime written = write("by the successor");
            deposed.start();
            Await.until(
                    "the agent to know the successor",
                    () -> !MajorityPoint.of(primary, Oplog.PROBE).time().isBefore(written));
            return written;
        });
        clock.atEachSleep = () -> {
            ClusterTime _ = successorsWrite.get();
        };

        ClusterTime time = new MongoSource(context, new Archive(new MemoryStore())).confirmedTime(lease);

        assertThat(time).isGreaterThan(successorsWrite.get());
        // A rollback closes every connection, the clean-up's too.
        Await.until("the rollback", () -> notes(deposed).countDocuments(Filters.eq("by the successor")) == 1);
    }

    @Test
    void aCopyThatAwaitsTheLogsLastEntryStallsOnlyIfAPeerCouldDoBetter() {
        tailOwnMember();
        Archive archive = new Archive(new MemoryStore());
        ChainWriter<LogState, RunRef> log = archive.log(context.group().id()).takeOver(1, "test");
        ClusterTime start = write("before the image");
        Epoch epoch = new Epoch(1, start, start, List.of(), null);
        log.commit(
                LogState.EMPTY.with(
                        epoch, LogPosition.of(MemberOplog.of(primary).oldest().orElseThrow()), 0),
                List.of(),
                List.of());
        CompletableFuture<Base> copy = CompletableFuture.supplyAsync(
                () -> new MongoSource(context, archive).copy(new ImageRequest("b", 1, start, 0), lease));
        Await.until("the image", () -> {
            lease.renew();
            return copy.isDone() || lease.lease().progress().note().startsWith("waiting for the log");
        });
        assertThat(copy.getNow(null)).isNull();
        stopTheMajority();
        log.commit(
                LogState.EMPTY.with(
                        epoch, LogPosition.of(MemberOplog.of(primary).newest().orElseThrow()), 0),
                List.of(),
                List.of());

        assertKeepsItsLease();

        set(group.secondaries().stream().filter(member -> !member.equals(own)).toList(), STOP_FETCHING, "off");
        Await.until(
                "its member alone to be behind",
                () -> write("on " + UUID.randomUUID()).seconds()
                        > MajorityPoint.of(context.member().server(), Duration.ofSeconds(10))
                                        .time()
                                        .seconds()
                                + 4);
        assertThat(stalls()).as("while its member alone lags").isTrue();

        set(List.of(own), STOP_FETCHING, "off");
        assertThat(copy).succeedsWithin(Duration.ofMinutes(1));

        group.primary()
                .admin(
                        Document.parse(
                                "{configureFailPoint: 'failCommand', mode: 'alwaysOn', data: {failCommands: ['hello'], errorCode: 1, appName: 'cutline'}}"));
        assertThat(new Lag(context).isKnownToKeepUp())
                .as("cut off from its primary")
                .isFalse();
    }

    @Test
    void soDoesOneThatAwaitsWhatItsPredecessorHadSeen() {
        tailOwnMember();
        Archive archive = new Archive(new MemoryStore());
        ClusterTime start = write("before the first attempt");
        // A shard's leases are on the config group, which does not lag with it.
        Control config = new Control(new MemoryTable(new ManualClock()), new Silence());
        HeldLease predecessor = claimLease(config);
        stopTheMajority();
        LogPosition seen = LogPosition.of(MemberOplog.of(primary).newest().orElseThrow());
        predecessor
                .takeOver(ImageCopy.chain(archive, "b", context.group().id()))
                .commit(new ImageState(1, start, 0, null, seen, null, null), List.of(), List.of());
        predecessor.release(UnaryOperator.identity());
        lease = claimLease(config);
        CompletableFuture<Base> copy = CompletableFuture.supplyAsync(
                () -> ImageCopy.run(context, archive, lease, new ImageRequest("b", 1, start, 0), ClientWatch.none()));

        try {
            assertKeepsItsLease();
        } finally {
            set(group.members(), STOP_FETCHING, "off");
            copy.orTimeout(1, TimeUnit.MINUTES).join();
        }
    }

    /** A look gives up on a slow primary after 2 s, and the watchdog ends a job after four of those. */
    private void assertKeepsItsLease() {
        assertThat(IntStream.range(0, 20).filter(_ -> stalls()).count())
                .as("looks of 20 without progress, while the majority lags")
                .isLessThan(4);
    }

    /** Whether the lease's job, which waits, has shown no progress by its next look. */
    private boolean stalls() {
        Semaphore sleeps = new Semaphore(0);
        clock.atEachSleep = sleeps::release;
        Await.until("a whole look", () -> sleeps.tryAcquire(2));
        clock.skip(Duration.ofMinutes(1));
        sleeps.drainPermits();
        Await.until("one more", () -> sleeps.tryAcquire(2));
        return Watchdogs.silenceOf(lease).toMinutes() > 0;
    }

    private static void stopTheMajority() {
        Node primary = group.primary();
        set(group.secondaries(), STOP_FETCHING, "alwaysOn");
        // A fetch that was already waiting may still bring one of these.
        Await.until(
                "the majority to fall behind",
                () -> primary.admin(Document.parse(
                                "{appendOplogNote: 1, data: {}, writeConcern: {w: 'majority', wtimeout: 1000}}"))
                        .containsKey("writeConcernError"));
    }

    @Test
    void itFindsNoGapUntilAMemberThatIsRebootingHasAnswered() {
        assertNoGapWhileAMemberIsAway(Duration.ofMinutes(5));
    }

    @Test
    void theLastOfVeryManyUpdatesIsLookedAtToo() {
        UUID collection = withRepeatedFieldIn("odd", 50_000);

        assertThat(lastOfUpdatesThrough(50_000, collection, write("many updates")))
                .isEqualTo(Version.Kind.REPLACE);
    }

    @Test
    void soIsOneThatTheFirstReplyHasNoRoomFor() {
        UUID collection = withRepeatedFieldIn("large", 3);
        for (int id = 0; id < 3; id++) {
            collection("large")
                    .insertOne(new RawBsonDocument(RawDocument.of(Fields.of("_id", id, "a", "x".repeat(6 << 20)))
                            .copy()));
        }

        assertThat(lastOfUpdatesThrough(3, collection, write("large updates"))).isEqualTo(Version.Kind.REPLACE);
        assertThat(unexamined).isEmpty();
    }

    @Test
    @ExpectedFailure("An ambiguous update that is older than the member's snapshots is stored as it was logged")
    void andOneThatTheLogReachesLate() {
        UUID collection = withRepeatedFieldIn("late", 0);

        assertThat(lastOfUpdatesThrough(0, collection, beyondHistory("a late update")))
                .isEqualTo(Version.Kind.REPLACE);
    }

    @Test
    void aCopyBesideASecondaryNoticesWritesAtThePrimary() {
        tailOwnMember();
        MongoCollection<RawBsonDocument> busy = collection("busy").withWriteConcern(WriteConcern.W1);
        try (ClientWatch clients = ClientWatch.start(context, lease)) {
            Await.until("the copy to give way", () -> {
                IntStream.range(0, 50).forEach(_ -> busy.insertOne(RawBsonDocument.parse("{}")));
                return clients.hasGivenWay();
            });
        }
    }

    @Test
    void oneThatItCannotLookAtIsNoted() {
        UUID collection = withRepeatedFieldIn("noted", 0);
        ClusterTime time = beyondHistory("a noted update");

        assertThat(lastOfUpdatesThrough(0, collection, time)).isEqualTo(Version.Kind.DIFF);
        assertThat(unexamined.values()).containsExactly(new Unexamined(collection, time, time));
    }

    /** The time of a write that the primary has no snapshot of any more. */
    private ClusterTime beyondHistory(String note) {
        ClusterTime time = write(note);
        Node member = group.primary();
        Object window =
                member.admin(new Document("setParameter", 1).append(HISTORY, 0)).get("was");
        try {
            Await.until("its history to move on", () -> {
                member.admin(Document.parse("{appendOplogNote: 1, data: {}}"));
                return !SnapshotHistory.reaches(primary, time);
            });
        } finally {
            member.admin(new Document("setParameter", 1).append(HISTORY, window));
        }
        return time;
    }

    private UUID withRepeatedFieldIn(String name, int id) {
        tailOwnMember();
        collection(name).insertOne(RawBsonDocument.parse("{_id: %d, a: 1, a: 2}".formatted(id)));
        BsonDocument list = Fields.of("listCollections", 1, "filter", Fields.of("name", name));
        return new RawBsonDocument(primary.open("test", list).batch().getFirst())
                .getDocument("info")
                .getBinary("uuid")
                .asUuid();
    }

    private static MongoCollection<RawBsonDocument> collection(String name) {
        return group.primary()
                .client()
                .getDatabase("test")
                .getCollection(name, RawBsonDocument.class)
                .withWriteConcern(WriteConcern.MAJORITY);
    }

    /** How a slice stores the last of its updates, which remove a field from each document up to {@code lastId}. */
    private Version.Kind lastOfUpdatesThrough(int lastId, UUID collection, ClusterTime time) {
        byte[] unset = RawDocument.of(BsonDocument.parse("{d: {a: false}}")).copy();
        List<Version> slice = new ArrayList<>();
        try (AmbiguousUpdates ambiguous = new AmbiguousUpdates(
                () -> primary, () -> primary, new RegularCollections(Optional::empty), Duration.ofMinutes(1))) {
            for (int id = 0; id <= lastId; id++) {
                RawDocument target = RawDocument.of(Fields.of("_id", id));
                slice.add(new Version(Key.of(collection, SortKey.ofId(target)), time, id, Version.Kind.DIFF, unset));
                ambiguous.accept(slice.getLast(), "test.any", target);
            }
            return ambiguous
                    .endSlice(unexamined)
                    .apply(Cursor.of(slice))
                    .toList()
                    .getLast()
                    .kind();
        }
    }

    private void assertNoGapWhileAMemberIsAway(Duration away) {
        tailOwnMember();
        Node rebooting = group.secondaries().stream()
                .filter(member -> !member.equals(own))
                .findAny()
                .orElseThrow();
        rebooting.stop();
        Deque<Runnable> meanwhile = new ArrayDeque<>(List.of(() -> clock.skip(away), rebooting::start));
        clock.atEachSleep = () -> Optional.ofNullable(meanwhile.poll()).ifPresent(Runnable::run);
        try {
            assertThatThrownBy(() -> oplog.tailFrom(ClusterTime.of(1, 1))).isInstanceOf(Gap.class);

            assertThat(meanwhile).as("the member was back by then").isEmpty();
        } finally {
            meanwhile.forEach(Runnable::run);
            group.awaitHealthy();
        }
    }

    @Test
    void itGoesOnFromACursorThatTheMemberHasClosed() {
        ClusterTime first = write("in a closed cursor");
        write("beyond it");
        BsonDocument find = Fields.of("find", "oplog.rs", "filter", Fields.of("ts", first.bson()), "limit", 1);
        Tail tail = LAB.closing(new Tail(context, primary, primary.open("local", find)));
        tail.batch().forEach(entry -> read.add(new RawBsonDocument(entry)));

        tail.advance();

        tail.batch().forEach(entry -> read.add(new RawBsonDocument(entry)));
        readThrough(tail, "beyond it");
        assertThat(MemberOplog.batchAfter(primary, first).getFirst())
                .isEqualTo(RawDocument.of(read.get(1)).copy());
    }

    @Test
    void itLeavesADeposedPrimaryThatTrails() {
        Tail tail = tailOwnMember();
        Node deposed = group.primary();
        set(List.of(own), STOP_APPLYING, "alwaysOn");
        write("missed");
        readThrough(tail, "missed");
        assertThat(tailsOn(deposed)).isOne();
        set(List.of(own), STOP_APPLYING, "off");

        deposed.admin(new Document("replSetStepDown", 10));
        Await.until("a new primary", () -> !group.primary().equals(deposed));
        group.awaitHealthy();
        set(List.of(deposed), STOP_APPLYING, "alwaysOn");
        write("after the step-down");

        readThrough(tail, "after the step-down");
        assertThat(tailsOn(deposed)).isZero();
    }

    private Tail tailOwnMember() {
        String note = "first " + UUID.randomUUID();
        ClusterTime first = write(note);
        Await.until(
                "its own member to have that",
                () -> notes(own).withReadConcern(ReadConcern.MAJORITY).countDocuments(Filters.eq(note)) == 1);
        Tail tail = tailFrom(first);
        assertThat(tailsOn(own)).isOne();
        return tail;
    }

    private Tail tailFrom(ClusterTime time) {
        Tail tail = LAB.closing(oplog.tailFrom(time));
        tail.batch().forEach(entry -> read.add(new RawBsonDocument(entry)));
        return tail;
    }

    private void step(Tail tail) {
        tail.reviewSource();
        tail.advance();
        tail.batch().forEach(entry -> read.add(new RawBsonDocument(entry)));
    }

    /** The no-ops stand in for the log holder's nudges. */
    private void readThrough(Tail tail, String note) {
        Await.until("the entry of '" + note + "'", () -> {
            group.primary().admin(Document.parse("{appendOplogNote: 1, data: {}, writeConcern: {w: 1}}"));
            step(tail);
            return hasRead(note);
        });
    }

    private boolean hasRead(String note) {
        return read.stream()
                .anyMatch(entry ->
                        new BsonString(note).equals(entry.getDocument("o").get("_id")));
    }

    private static ClusterTime write(String note) {
        Document reply = group.primary()
                .client()
                .getDatabase("test")
                .runCommand(new Document("insert", "notes")
                        .append("documents", List.of(new Document("_id", note)))
                        .append("writeConcern", new Document("w", "majority")));
        return ClusterTime.of(reply.get("operationTime", BsonTimestamp.class));
    }

    private static MongoCollection<Document> notes(Node member) {
        return member.client().getDatabase("test").getCollection("notes");
    }

    /** Other members' cursors wait for data, and a tail's does not. */
    private static int tailsOn(Node member) {
        return member.client()
                .getDatabase("admin")
                .aggregate(List.of(
                        Document.parse("{$currentOp: {idleCursors: true, allUsers: true}}"),
                        Document.parse("{$match: {ns: 'local.oplog.rs', 'cursor.awaitData': false}}")))
                .into(new ArrayList<>())
                .size();
    }

    private static void set(List<Node> members, String failPoint, String mode) {
        members.forEach(member -> member.admin(new Document("configureFailPoint", failPoint).append("mode", mode)));
    }

    /** Skips over waits, and keeps the time of day right. */
    private static final class SkippingClock implements Clock {
        private final Clock real = new SystemClock();
        private volatile Duration skipped = Duration.ZERO;
        private volatile Runnable atEachSleep = () -> {};

        void skip(Duration duration) {
            skipped = skipped.plus(duration);
        }

        @Override
        public Instant now() {
            return real.now();
        }

        @Override
        public Duration uptime() {
            return real.uptime().plus(skipped);
        }

        @Override
        public void sleep(Duration duration) {
            atEachSleep.run();
            real.sleep(duration);
        }
    }
}
