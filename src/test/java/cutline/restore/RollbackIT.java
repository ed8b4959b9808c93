package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import com.mongodb.client.MongoDatabase;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.past.Name;
import cutline.restore.deferred.Deferral;
import cutline.restore.deferred.DeferredIndexes;
import cutline.restore.fence.Hosts;
import cutline.restore.route.DeferredBuilds;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.TtlRules;
import cutline.restore.ttl.TtlPauses;
import cutline.restore.ttl.TtlPauses.Pause;
import cutline.restore.ttl.TtlPauses.Until;
import cutline.restore.ttl.TtlResumption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Inserts wait only for the primary, so an election can undo some that were acknowledged. */
class RollbackIT {
    private static final int SHIPMENTS = 250_000;
    private static final int LOST_AT_LEAST = 20_000;

    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void insertsThatAnElectionUndidAreMadeAgainAndEarlierOnesAreNot() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(1).testCommands().electionTimeout(Duration.ofSeconds(3)));
        Restoring cluster = new Restoring(sandbox);
        Seeder.seed(cluster.client(), Tollmere.of(1, SHIPMENTS));
        sandbox.init();
        sandbox.cli().json("backup");
        Snapshot good = cluster.remember();
        Menagerie.insert(cluster.client(), "newer", "things", 1, _ -> "{}");
        Node primary = sandbox.cluster().shard(0).primary();
        List<Node> secondaries = sandbox.cluster().shard(0).secondaries();
        slowInserts(primary);

        Cli.Running restore = cluster.start(good);
        Await.until("half of the fill", () -> staged(primary) > SHIPMENTS / 2);
        secondaries.forEach(secondary -> stopReplication(secondary, "alwaysOn"));
        long replicated = staged(primary);
        Await.until("inserts that only the primary has", () -> staged(primary) > replicated + LOST_AT_LEAST);
        primary.kill();
        secondaries.forEach(secondary -> stopReplication(secondary, "off"));

        long read = restore.await()
                .succeeded()
                .json()
                .get("bytesRead", Number.class)
                .longValue();
        cluster.assertHolds(good);
        assertThat(read).isBetween(good.bytes() + 1, good.bytes() * 3 / 2);

        // The only record of these collections is the log of that load, whose full slices were stored side by side.
        Snapshot loaded = cluster.remember();
        Menagerie.insert(cluster.client(), "newer", "things", 1, _ -> "{}");
        cluster.restore(loaded);
        cluster.assertHolds(good);
    }

    /** A batch that followed the primary would come before those that the election undid. */
    @Test
    void aQuickElectionDoesNotDisorderACappedCollection() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(1).testCommands());
        Rewinding db = Rewinding.in(sandbox, Tollmere.DATABASE);
        db.run("{create: 'log', capped: true, size: 100000000}");
        db.insert("log", 12, i -> "{_id: %d, pad: '%s'}".formatted(i, "x".repeat(600_000)));
        Rewinding.backedUp(sandbox);
        Snapshot good = db.remember();
        Node primary = sandbox.cluster().shard(0).primary();
        List<Node> secondaries = sandbox.cluster().shard(0).secondaries();

        Trap fill = Trap.on(primary.client(), "insert");
        Cli.Running restore = db.restoring().start(good, "--only", db.db(), "--no-undo");
        fill.awaitHits(1);
        secondaries.forEach(secondary -> stopReplication(secondary, "alwaysOn"));
        slowInserts(primary); // In place of the trap.
        Await.until("inserts that only the primary has", () -> staged(primary) > 0);
        primary.kill();
        secondaries.forEach(secondary -> stopReplication(secondary, "off"));
        Await.until("a new primary", () -> secondaries.stream().anyMatch(RollbackIT::stepsUp));

        restore.await().succeeded();
        db.restoring().assertHolds(good);
    }

    /** No agent runs, so that nothing mends the rows or ends them for a good reason. */
    @Test
    void noPauseOfExpiryAndNoDeferralEndsForAChangeThatAnElectionUndoes() {
        LocalCluster servers = LAB.cluster(ClusterSpec.sharded(1).testCommands());
        Hosts hosts = new Hosts(LAB.closing(Cluster.connect(new ConnectionString(servers.uri()))), List.of(), () -> {});
        TtlPauses pauses = new TtlPauses(hosts.control());
        DeferredIndexes deferrals = new DeferredIndexes(hosts.control());
        Pause dropped = paused(hosts, "dropped", Until.ASKED);
        pauses.begin(dropped);
        pauses.begin(paused(hosts, "resumed", Until.NOW));
        BsonDocument index = BsonDocument.parse("{key: {a: 1}, name: 'a_1'}");
        deferrals.begin(new Deferral("restore", dropped.collection(), dropped.name(), List.of(index), hosts.now()));
        Node primary = servers.shard(0).primary();
        List<Node> secondaries = servers.shard(0).secondaries();
        secondaries.forEach(RollbackIT::awaitReplicationStopped);
        Menagerie.run(primary.client(), "shop", "{drop: 'dropped', writeConcern: {w: 1}}");
        Menagerie.run(primary.client(), "shop", """
                {applyOps: [{op: 'c', ns: 'shop.$cmd', o: {collMod: 'resumed', index: {name: 't_1', expireAfterSeconds: 60}}}],
                 writeConcern: {w: 1}}""");

        List<CompletableFuture<Void>> looks = Stream.<Runnable>of(
                        new TtlResumption(hosts)::endOrphans,
                        new TtlResumption(hosts)::resumeDue,
                        () -> new DeferredBuilds(hosts.control()).advanceUnlessRestoring(() -> hosts))
                .map(look -> CompletableFuture.runAsync(look, Thread::startVirtualThread))
                .toList();
        Await.until(
                "each look to end or to wait for a majority",
                () -> looks.stream().filter(Future::isDone).count() + awaitingMajority(primary) >= looks.size());
        primary.kill();
        secondaries.forEach(secondary -> stopReplication(secondary, "off"));
        Await.until("a new primary", () -> secondaries.stream().anyMatch(RollbackIT::stepsUp));
        Await.until("their end", () -> looks.stream().allMatch(Future::isDone));

        assertThat(LiveCatalog.holds(hosts.dataGroups().getFirst(), dropped.name(), dropped.collection()))
                .isTrue();
        assertSoftly(softly -> {
            softly.assertThat(pauses.names()).containsExactly("shop.dropped", "shop.resumed");
            softly.assertThat(deferrals.open()).hasSize(1);
        });
    }

    private static Pause paused(Hosts hosts, String collection, Until until) {
        Name name = new Name("shop", collection);
        BsonDocument held = Fields.of("key", Fields.of("t", 1), "name", "t_1", TtlRules.SECONDS, TtlRules.NEVER);
        hosts.router().run(name.db(), Fields.of("createIndexes", collection, "indexes", List.of(held)));
        UUID uuid = LiveCatalog.uuid(hosts.router(), name).orElseThrow();
        return new Pause(uuid, List.of(new TtlRules.Rule("t_1", 60, null)), name, "restore", hosts.now(), until);
    }

    private static int awaitingMajority(Node primary) {
        return primary.admin(Document.parse("{currentOp: 1, appName: 'cutline', 'command.writeConcern.w': 'majority'}"))
                .getList("inprog", Document.class)
                .size();
    }

    private static void awaitReplicationStopped(Node secondary) {
        long entered = secondary
                .admin(Document.parse("{configureFailPoint: 'stopReplProducer', mode: 'alwaysOn'}"))
                .get("count", Number.class)
                .longValue();
        secondary.admin(new Document("waitForFailPoint", "stopReplProducer")
                .append("timesEntered", entered + 1)
                .append("maxTimeMS", Await.PATIENCE.toMillis()));
    }

    private static boolean stepsUp(Node member) {
        try {
            member.admin(new Document("replSetStepUp", 1).append("skipDryRun", true));
            return true;
        } catch (MongoException lost) {
            return false;
        }
    }

    /** Leaves the test time to step in. */
    private static void slowInserts(Node primary) {
        Menagerie.run(primary.client(), "admin", """
                {configureFailPoint: 'failCommand', mode: 'alwaysOn',
                 data: {failCommands: ['insert'], appName: 'cutline', blockConnection: true, blockTimeMS: 400}}""");
    }

    private static void stopReplication(Node secondary, String mode) {
        Menagerie.run(
                secondary.client(), "admin", "{configureFailPoint: 'stopReplProducer', mode: '%s'}".formatted(mode));
    }

    private static long staged(Node member) {
        MongoDatabase db = member.client().getDatabase(Tollmere.DATABASE);
        return db.listCollectionNames().into(new ArrayList<>()).stream()
                .filter(name -> name.startsWith("cutline.staging."))
                .mapToLong(name -> db.getCollection(name).estimatedDocumentCount())
                .sum();
    }
}
