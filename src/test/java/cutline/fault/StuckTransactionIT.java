package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.control.Holder;
import cutline.control.Lease;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.bson.BsonValue;
import org.bson.Document;
import org.bson.conversions.Bson;
import org.bson.types.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A coordinator goes on telling its decision to a frozen former primary, so the new one keeps the transaction prepared. */
class StuckTransactionIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int TOUCHED = 20;
    private static final String REFUSE_ONE_STEP_DOWN =
            "{configureFailPoint: 'failCommand', mode: {times: 1}, data: {failCommands: ['replSetStepDown'], errorCode: 262}}";
    /** Transactions that waited for the frozen member's vote are aborted after a minute. */
    private static final Duration WITHOUT_THE_MEMBER = Duration.ofSeconds(150);

    private record Stuck(
            Drill drill,
            ReplicaSet participant,
            Node frozen,
            Node successor,
            Bson prepared,
            CompletableFuture<Void> transaction) {
        boolean isPrepared() {
            return count(successor, "transactions", prepared) == 1;
        }

        void wake() {
            frozen.resume();
            Await.until(
                    "the former primary to answer",
                    () -> holdArrivingCommits(frozen, "off").containsKey("ok"));
        }

        void thaw() {
            wake();
            transaction.join();
            Await.until("the commit", () -> !isPrepared());
        }
    }

    private static Stuck freezeAParticipant() throws Exception {
        ClusterSpec spec = ClusterSpec.sharded(2)
                .version(System.getenv().getOrDefault("CUTLINE_TEST_MONGODB", ClusterSpec.DEFAULT_VERSION))
                .mongodArguments("--setParameter", "transactionLifetimeLimitSeconds=20");
        Drill drill = Drill.start(LAB, spec, Drill.DATA);
        drill.cli().json("backup");
        drill.cluster.shards().forEach(shard -> holdCommits(shard.primary(), "alwaysOn"));
        ClientSession session = LAB.closing(drill.client().startSession());
        BsonValue sessionId = session.getServerSession().getIdentifier().get("id");
        // The driver reuses sessions, so an earlier transfer's decision may still be there under this id.
        Bson decided = Filters.and(
                Filters.eq("_id.lsid.id", sessionId),
                Filters.gt("_id.txnNumber", session.getServerSession().getTransactionNumber()),
                Filters.eq("decision.decision", "commit"));
        CompletableFuture<Void> transaction = CompletableFuture.runAsync(() -> changeInEveryWay(drill, session));
        ReplicaSet coordinator = Await.value(
                "the decision",
                () -> drill.cluster.shards().stream()
                        .filter(shard -> count(shard.primary(), "transaction_coordinators", decided) > 0)
                        .findAny());
        ReplicaSet participant = drill.cluster.shard(coordinator.equals(drill.cluster.shard(0)) ? 1 : 0);
        Node frozen = participant.primary();
        // A commit that had not been sent yet could need a new connection. That times out, and the successor is told.
        holdArrivingCommits(frozen, "alwaysOn");
        holdCommits(frozen, "off");
        holdCommits(coordinator.primary(), "off");
        Await.until("the commit to arrive", () -> isHoldingCommit(frozen, sessionId));
        frozen.pause();
        Node successor = participant.electSuccessor();
        Bson prepared = Filters.and(Filters.eq("_id.id", sessionId), Filters.eq("state", "prepared"));

        return new Stuck(drill, participant, frozen, successor, prepared, transaction);
    }

    @Test
    void aRestoreGoesOnWhileTheMemberStaysFrozen() throws Exception {
        Stuck stuck = freezeAParticipant();
        String backup = backUp(stuck.drill());
        assertThat(stuck.isPrepared()).isTrue();
        shipments(stuck.drill()).insertOne(new Document("_id", "later"));

        stuck.drill().cluster.shards().stream()
                .filter(shard -> !shard.equals(stuck.participant()))
                .forEach(coordinator -> coordinator.primary().admin(Document.parse(REFUSE_ONE_STEP_DOWN)));

        stuck.drill().cli().json("restore", "--yes", "--method", "load", "--backup", backup);

        assertThat(stuck.isPrepared()).isFalse();
        assertThat(shipments(stuck.drill()).countDocuments(Filters.eq("later"))).isZero();
        assertThat(shipments(stuck.drill()).countDocuments(Filters.eq("paid", 2)))
                .isGreaterThan(TOUCHED / 2);
        stuck.wake();
    }

    @Test
    void backupsAndImagesGoOnExactlyWhileTheMemberStaysFrozen() throws Exception {
        Stuck stuck = freezeAParticipant();
        Drill drill = stuck.drill();
        ReplicaSet participant = stuck.participant();

        String fromTheLog = backUp(drill);
        Holder holder = drill.holder(Lease.LOG, participant.name());
        drill.agent(holder).stop();
        drill.agent(holder).start();
        drill.holderAfter(Lease.LOG, participant.name(), holder.token());
        String fromAnImage = backUp(drill, "--full");
        assertThat(stuck.isPrepared()).isTrue();

        stuck.thaw();
        Snapshot afterTheCommit = drill.judge.now();
        Snapshot atTheImage =
                drill.judge.at(Sandbox.time(drill.await(fromAnImage), "time").bson());
        drill.sandbox.awaitRestorable(ClusterTime.of(afterTheCommit.time()));
        assertThat(drill.cli().run("events").out())
                .contains("copying past a transaction")
                .doesNotContain("gap");
        drill.requireExact(fromTheLog);
        drill.requireExact(atTheImage);
        // The other clients replace or delete a few.
        assertThat(shipments(drill).countDocuments(Filters.eq("paid", 2))).isGreaterThan(TOUCHED / 2);
    }

    private static String backUp(Drill drill, String... options) {
        String backup = drill.startBackup(options);
        Await.until("the backup", WITHOUT_THE_MEMBER, () -> drill.hasEnded(backup));
        assertThat(drill.await(backup).getString("state")).isEqualTo("done");
        return backup;
    }

    private static void changeInEveryWay(Drill drill, ClientSession session) {
        MongoCollection<Document> shipments = shipments(drill);
        session.withTransaction(() -> {
            shipments.updateMany(session, scattered(0), Updates.inc("paid", 1));
            shipments.updateMany(session, scattered(0), Updates.inc("paid", 1));
            shipments.deleteMany(session, scattered(1));
            List<Document> copies = shipments.find(session, scattered(2)).into(new ArrayList<>());
            copies.forEach(copy -> copy.put("_id", new ObjectId()));
            return shipments.insertMany(session, copies);
        });
    }

    private static Bson scattered(int offset) {
        return Filters.in(
                "_id",
                IntStream.range(0, TOUCHED)
                        .mapToObj(i -> Drill.DATA.shipmentId((long) i * Drill.DATA.shipments() / TOUCHED + offset))
                        .toList());
    }

    private static MongoCollection<Document> shipments(Drill drill) {
        return drill.client().getDatabase(Tollmere.DATABASE).getCollection(Tollmere.SHIPMENTS);
    }

    private static long count(Node member, String table, Bson filter) {
        return member.client().getDatabase("config").getCollection(table).countDocuments(filter);
    }

    private static boolean isHoldingCommit(Node primary, BsonValue sessionId) {
        Document query = new Document("currentOp", 1)
                .append("command.commitTransaction", 1)
                .append("command.lsid.id", sessionId);
        return !primary.admin(query).getList("inprog", Document.class).isEmpty();
    }

    private static Document holdArrivingCommits(Node primary, String mode) {
        return primary.admin(new Document("configureFailPoint", "hangBeforeCommitingTxn").append("mode", mode));
    }

    private static void holdCommits(Node primary, String mode) {
        primary.admin(new Document("configureFailPoint", "hangBeforeSendingCommit").append("mode", mode));
    }
}
