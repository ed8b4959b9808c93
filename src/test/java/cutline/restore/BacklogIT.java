package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ConnectionString;
import com.mongodb.client.ClientSession;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.restore.audit.UnchangedScope;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Scope;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import cutline.store.server.FaultyStoreProxy.Rule;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A partial restore while the logs are behind. */
final class BacklogIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static FaultyStoreProxy proxy;
    private static Rewinding shop;

    @BeforeAll
    static void start() throws IOException {
        sandbox = LAB.sandbox(ClusterSpec.sharded(1).members(1).withoutLogins());
        proxy = LAB.closing(new FaultyStoreProxy(sandbox.store().endpoint()));
        shop = Rewinding.in(sandbox, "shop");
        shop.insert("tiny", 1, _ -> "{_id: 1}");
        sandbox.cli()
                .json("init", "--store", sandbox.store().url(), "--endpoint", proxy.endpoint(), "--schedule", "off");
        sandbox.cli().json("backup");
    }

    @Test
    void itDoesNotWaitForOtherCollections() {
        Snapshot good = shop.remember();
        shop.insert("tiny", 1, _ -> "{_id: 2}");
        try (Rule _ = holdTheLogs()) {
            shop.insert("imported", 100, _ -> "{}");

            String undoing = undoingOf(load(good));

            assertThat(shop.collection("tiny").countDocuments(new Document("_id", 2)))
                    .isZero();
            sandbox.cli().json("get", "shop.tiny", "--id", "2", "--time", undoing);
        }
    }

    @Test
    void itWaitsForAChangeOfItsOwn() {
        Snapshot good = shop.remember();
        Cli.Running restore;
        try (Rule _ = holdTheLogs()) {
            shop.delete("tiny", "{_id: 1}");
            restore = load(good);
            Await.until("it to wait", () -> sandbox.cli().run("status").out().contains("waiting for the log"));
            // Past the moment after which it looks for a way round.
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(4));
        }

        Cli.Result undone = sandbox.cli().run("get", "shop.tiny", "--id", "1", "--time", undoingOf(restore));
        assertThat(undone.status()).as(undone.toString()).isEqualTo(4);
    }

    @Test
    void aTransactionCountsFromItsCommitThoughItsWritesAreLoggedEarlier() {
        shop.insert("early", 1, _ -> "{}");
        shop.insert("bulky", 1, _ -> "{}");
        ClusterTime committed;
        try (ClientSession session = shop.restoring().client().startSession()) {
            session.startTransaction();
            shop.collection("early").insertOne(session, new BsonDocument());
            for (int entries = 0; entries < 3; entries++) {
                shop.collection("bulky").insertOne(session, Fields.of("filler", new BsonBinary(new byte[9 << 20])));
            }
            session.commitTransaction();
            committed = ClusterTime.of(session.getOperationTime());
        }
        Cluster cluster = LAB.closing(
                Cluster.connect(new ConnectionString(sandbox.cluster().administratorUri())));
        UnchangedScope early =
                new UnchangedScope(new Hosts(cluster, List.of(), () -> {}), new Scope(List.of("shop.early"), null));

        assertThat(early.since(committed.previous(), Set.of(shop.uuid("early"))))
                .isFalse();
        assertThat(early.since(committed, Set.of(shop.uuid("early")))).isTrue();
    }

    /** Once they have all that was written so far. */
    private static Rule holdTheLogs() {
        sandbox.awaitRestorable(ClusterTime.of(shop.remember().time()));
        return proxy.inject(call -> call.isPut() && call.target().contains("/log/"), Fault.HOLD);
    }

    private static Cli.Running load(Snapshot to) {
        return sandbox.cli().start(Rewinding.restore(to, "--only", "shop.tiny", "--method", "load", "--yes", "--json"));
    }

    private static String undoingOf(Cli.Running restore) {
        return restore.await().succeeded().json().getString("reason").replaceFirst(".*restore to (\\d+,\\d+).*", "$1");
    }
}
