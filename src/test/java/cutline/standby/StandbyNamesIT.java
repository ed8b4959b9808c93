package cutline.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import cutline.bson.Fields;
import cutline.kit.ExpectedFailure;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import cutline.mongo.Connector;
import cutline.mongo.PinnedConnection;
import java.util.ArrayList;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The source drops {@code Reports} and makes {@code reports}, while the standby follows. Each test goes on from the last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StandbyNamesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String VERSION = System.getProperty("standby.version", ClusterSpec.DEFAULT_VERSION);
    private static final boolean SHARDED = Boolean.getBoolean("standby.sharded");

    private static Sandbox source;
    private static StandingBy standby;
    private static ReplicaSet group;
    private static Snapshot before;
    private static Snapshot after;

    @BeforeAll
    static void follow() {
        source = LAB.sandbox(spec().members(1));
        MongoClient client = source.cluster().client();
        client.getDatabase("Reports").getCollection("daily").insertOne(new Document());
        source.cluster().admin(Document.parse("{createUser: 'app', pwd: 'secret', roles: []}"));
        source.init();
        source.cli().json("backup");
        Sandbox target = LAB.sandbox(spec().members(3).prefix("spare-").testCommands());
        if (SHARDED) {
            target.cluster().setAgentsLevel(Access.STANDBY);
        }
        group = SHARDED ? target.cluster().shard(0) : target.cluster().config();
        standby = new StandingBy(target);
        standby.follow(source.store());
        before = new Judge(client).now();
        standby.awaitReady(before.time());

        client.getDatabase("Reports").drop();
        client.getDatabase("reports").getCollection("daily").insertOne(new Document());
        after = new Judge(client).now();
        standby.awaitReady(after.time());
    }

    @Test
    @Order(0)
    void anAgentThatFreezesBeforeItsDropArrivesIsKilled() {
        MongoClient client = source.cluster().client();
        client.getDatabase("Ledger").getCollection("lines").insertOne(new Document());
        standby.awaitReady(new Judge(client).time());
        Node primary = group.primary();
        primary.admin(Document.parse("""
                {configureFailPoint: 'failCommand', mode: {times: 1},
                 data: {failCommands: ['dropDatabase'], blockConnection: true, blockTimeMS: 3600000}}"""));
        client.getDatabase("Ledger").drop();
        client.getDatabase("ledger").getCollection("lines").insertOne(new Document());
        Document drop = Await.value(
                "the drop",
                () -> primary
                        .admin(Document.parse("{currentOp: 1, 'command.dropDatabase': 1}"))
                        .getList("inprog", Document.class)
                        .stream()
                        .findAny());
        List<Child> agents =
                group.members().stream().map(standby.sandbox()::agent).toList();
        agents.forEach(Child::pause);
        try {
            // The connection is idle now, as if the command were still to be sent.
            primary.admin(new Document("killOp", 1).append("op", drop.get("opid")));
            Await.until("the sender's end", () -> !agents.stream().allMatch(Child::isAlive));
        } finally {
            agents.stream().filter(Child::isAlive).forEach(Child::resume);
        }

        standby.awaitReady(new Judge(client).time());

        assertThat(primary.client().listDatabaseNames()).contains("ledger").doesNotContain("Ledger");
        List<Child> killed = agents.stream().filter(agent -> !agent.isAlive()).toList();
        assertThat(killed).hasSize(1);
        killed.getFirst().start();
    }

    @Test
    @Order(1)
    @ExpectedFailure("A standby's clients can list and read its hidden copies")
    void aClientSeesNoCopy() {
        assertThat(group.primary()
                        .client()
                        .getDatabase("reports")
                        .listCollectionNames()
                        .into(new ArrayList<>()))
                .isEmpty();
    }

    @Test
    @Order(2)
    void aDropThatMayWaitAtAnUnreachableMemberStopsEveryPromotion() {
        Node away = group.secondaries().getFirst();
        noteDrop("Unused", away.address(), "a connection that has closed");
        away.stop();
        try {
            assertThat(standby.startPromotion(after.time()).await().err())
                    .contains("could still drop the database Unused");
        } finally {
            away.start();
            group.awaitHealthy();
        }
    }

    @Test
    @Order(3)
    @ExpectedFailure(
            "A frozen agent that the kernel does not kill holds promotions up if it was dropping a standby's database")
    void aFrozenSenderOfADropHoldsUpNoPromotion() {
        Node primary = group.primary();
        try (Connector connector = new Connector(new ConnectionString(primary.uri()));
                PinnedConnection stalled = new PinnedConnection(connector, primary.address())) {
            noteDrop("Reports", primary.address(), stalled.name());

            Cli.Result result = standby.startPromotion(after.time()).await();

            Verify.verify(result.status() == 0 || result.err().contains("restart that agent"), "%s", result);
            assertThat(result.status()).isZero();
        }
    }

    @Test
    @Order(4)
    void itGoesBackToTheOldCaseOnceNoDropCanStillArrive() {
        Node primary = group.primary();
        try (Connector connector = new Connector(new ConnectionString(primary.uri()));
                PinnedConnection stalled = new PinnedConnection(connector, primary.address())) {
            noteDrop("Reports", primary.address(), stalled.name());

            assertThat(standby.startPromotion(before.time()).await().err())
                    .contains("could still drop the database Reports");
        }
        standby.await("a standby again", status -> status.state().phase().standsBy());

        standby.promote(before);

        standby.assertHolds(before);
    }

    @Test
    @Order(5)
    void itTakesTheNewCaseWhileOnlyASecondaryHasTheOldOneOpen() {
        standby.client().getDatabase("Reports").getCollection("daily").drop();
        if (SHARDED) {
            // A promotion refuses a name that the routers know in another case.
            standby.client().getDatabase("Reports").drop();
        }
        Node old = group.primary();
        Node restarted = group.secondaries().getFirst();
        try (Connector connector = new Connector(new ConnectionString(restarted.uri()));
                PinnedConnection lost = new PinnedConnection(connector, restarted.address())) {
            // After a crash, its recovery could open the database again.
            restarted.stop();
            restarted.start();
            group.awaitHealthy();
            group.stepUp(restarted);
            for (int tries = 0; tries < 2; tries++) {
                assertThatThrownBy(() -> lost.write("admin", Fields.of("ping", 1)))
                        .isInstanceOf(MongoException.class);
            }
        }
        standby.follow(source.store());
        standby.awaitReady(after.time());

        standby.promote(after, "--users");

        standby.assertHolds(after);
        assertThat(old.process().isAlive()).isTrue();
    }

    @Test
    @Order(6)
    void anEmptyMemberCanSyncTheUsersThatAPromotionBrought() {
        Node emptied = group.secondaries().getFirst();

        emptied.wipe();
        emptied.start();
        group.awaitHealthy();

        assertThat(emptied.client()
                        .getDatabase("admin")
                        .getCollection("system.users")
                        .countDocuments(new Document("user", "app")))
                .isOne();
    }

    /** As a holder leaves it that is frozen just before it sends the command. */
    private static void noteDrop(String db, String member, String connection) {
        group.primary()
                .client()
                .getDatabase("admin")
                .getCollection("cutline.mirror")
                .insertOne(new Document("_id", connection)
                        .append("dropping", db)
                        .append("member", member)
                        .append("connection", connection));
    }

    private static ClusterSpec spec() {
        return (SHARDED ? ClusterSpec.sharded(1) : ClusterSpec.replicaSet().withoutLogins()).version(VERSION);
    }
}
