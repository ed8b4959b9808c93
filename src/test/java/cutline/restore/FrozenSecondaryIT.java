package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.ClientSession;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.restore.fence.Hosts;
import cutline.restore.fence.SilentConfigMembers;
import cutline.restore.route.MongoTarget;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FrozenSecondaryIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    /** So many renames that some read goes to each member. */
    private static final int COLLECTIONS = 16;

    private static final int FAR_MICROS = 1_000_000_000;

    private static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox = Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(1).testCommands()));
    }

    /** A router ends one session at a time, and waits a minute for that member. */
    @Test
    void aShardsFrozenSecondaryDoesNotKeepATransactionInTheBlocksWay() {
        Rewinding db = Rewinding.in(sandbox, "bank");
        db.insert("accounts", 1, _ -> "{}");
        Node secondary = sandbox.cluster().shard(0).secondaries().getFirst();
        try (Cluster cluster = connect();
                ClientSession session = db.restoring().client().startSession()) {
            List<String> routers =
                    sandbox.cluster().routers().stream().map(Node::address).toList();
            MongoTarget target = new MongoTarget(new Hosts(cluster, routers, () -> {}));
            session.startTransaction();
            db.collection("accounts").insertOne(session, new BsonDocument());
            secondary.pause();
            try {
                assertThat(CompletableFuture.runAsync(() -> target.blockWrites(true, UUID.randomUUID())))
                        .succeedsWithin(Duration.ofSeconds(25));
            } finally {
                secondary.resume();
                target.blockWrites(false, UUID.randomUUID());
            }
        }
    }

    /** The servers read their routing tables from any config member, also from one that will never answer. */
    private static Document restoreWhileFrozen(Node secondary, String database) {
        Rewinding db = Rewinding.in(sandbox, database);
        for (int number = 0; number < COLLECTIONS; number++) {
            db.shardByK("c" + number);
        }
        Snapshot good = db.remember();
        db.insert("c0", 1, _ -> "{k: 1}");
        Cli.Running restore;
        try (Trap rename = Trap.on(db.restoring().client(), "renameCollection")) {
            restore = db.restoring().start(good);
            rename.awaitHits(1);
            secondary.pause();
        }
        try {
            assertThat(CompletableFuture.supplyAsync(() -> restore.await().succeeded()))
                    .succeedsWithin(Duration.ofMinutes(2));
        } finally {
            secondary.resume();
        }
        db.restoring().assertHolds(good);
        return restore.await().json();
    }

    /** It comes last, as the shard takes minutes to forget which member was nearest. */
    @Test
    @Order(Integer.MAX_VALUE)
    @ExpectedFailure("A config member that freezes during the switch keeps writes blocked for over 30 s")
    void aFrozenConfigMemberCostsUnderHalfAMinute() {
        for (int attempt = 0; attempt < 4; attempt++) {
            sandbox.cluster().config().awaitHealthy();
            Node secondary = sandbox.cluster().config().secondaries().getFirst();
            String database = "slow" + attempt;
            Document result = new Document();
            // With the earlier ones there would be enough collections to be renamed together, past the router's trap.
            new Rewinding(sandbox, attempt == 0 ? "shop" : "slow" + (attempt - 1)).run("{dropDatabase: 1}");

            makeNearest(secondary);

            Given.that(() -> result.putAll(restoreWhileFrozen(secondary, database)));

            assertThat(result.get("blockedSeconds", Number.class).intValue()).isLessThan(30);
        }
    }

    /** The shard then sends it every read. An earlier freeze may have left it with a long round trip, or counted as down. */
    private static void makeNearest(Node configMember) {
        Document roundTripMicros =
                new Document(sandbox.cluster().config().primary().address(), FAR_MICROS);
        sandbox.cluster().config().secondaries().forEach(member -> roundTripMicros.put(member.address(), FAR_MICROS));
        roundTripMicros.remove(configMember.address());
        Node shard = sandbox.cluster().shard(0).primary();
        shard.admin(new Document("configureFailPoint", "serverPingMonitorSetRTT")
                .append("mode", "alwaysOn")
                .append("data", roundTripMicros));
        Await.until("the shard to prefer that member", () -> {
            Map<String, Document> seen =
                    shard.admin(new Document("connPoolStats", 1)).get("replicaSets", Document.class).values().stream()
                            .flatMap(set -> ((Document) set).getList("hosts", Document.class).stream())
                            .collect(Collectors.toMap(host -> host.getString("addr"), host -> host));
            Document nearest = seen.get(configMember.address());
            return nearest.getBoolean("secondary")
                    && roundTripMicros.keySet().stream()
                            .allMatch(other -> pingMillis(seen.get(other)) > pingMillis(nearest) + 1000);
        });
    }

    private static long pingMillis(Document host) {
        return host.get("pingTimeMillis", Number.class).longValue();
    }

    @Test
    void aFrozenConfigMemberDoesNotHoldTheSwitchAndServesAgainOnceItIsBack() {
        Node secondary = sandbox.cluster().config().secondaries().getFirst();

        restoreWhileFrozen(secondary, "shop");

        try (Cluster cluster = connect()) {
            Await.until("maintenance", () -> new SilentConfigMembers(cluster).beginMaintenance(secondary.address()));
        }
        assertThat(secondary.isSecondary()).isFalse();
        Await.until("the agents to end it", secondary::isSecondary);
    }

    @Test
    void aConfigMemberInMaintenanceIsElectedWhenNoOtherCanBe() {
        sandbox.cluster().config().awaitHealthy();
        Node primary = sandbox.cluster().config().primary();
        List<Node> secondaries = sandbox.cluster().config().secondaries();
        Node needed = secondaries.getFirst();
        secondaries.getLast().admin(new Document("replSetFreeze", 600));
        try (Cluster cluster = connect()) {
            Await.until("maintenance", () -> new SilentConfigMembers(cluster).beginMaintenance(needed.address()));
        }
        primary.kill();
        try {
            Await.until("its election", needed::isPrimary);
        } finally {
            secondaries.getLast().admin(new Document("replSetFreeze", 0));
            primary.start();
            sandbox.cluster().config().awaitHealthy();
        }
    }

    @Test
    void theLastConfigSecondaryIsNotPutIntoMaintenance() {
        sandbox.cluster().config().awaitHealthy();
        List<Node> secondaries = sandbox.cluster().config().secondaries();
        secondaries.getLast().admin(new Document("replSetMaintenance", true));
        try (Cluster cluster = connect()) {
            Node primary = sandbox.cluster().config().primary();
            Await.until(
                    "the primary to know",
                    () -> primary.admin(new Document("replSetGetStatus", 1)).getList("members", Document.class).stream()
                            .anyMatch(member -> member.getString("name")
                                            .equals(secondaries.getLast().address())
                                    && member.getString("stateStr").equals("RECOVERING")));

            // A member that has just started fails commands until it has read the signing keys.
            boolean begun = Await.value(
                    "an answer",
                    () -> Optional.of(new SilentConfigMembers(cluster)
                            .beginMaintenance(secondaries.getFirst().address())));

            assertThat(begun).isFalse();
            assertThat(secondaries.getFirst().isSecondary()).isTrue();
        } finally {
            secondaries.getLast().admin(new Document("replSetMaintenance", false));
            sandbox.cluster().config().awaitHealthy();
        }
    }

    private static Cluster connect() {
        return Cluster.connect(
                new ConnectionString(sandbox.cluster().config().primary().uri()));
    }
}
