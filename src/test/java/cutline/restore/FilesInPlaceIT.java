package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Table;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.restore.fence.Tripwire;
import cutline.restore.files.FilesRows;
import cutline.restore.files.MemberReport;
import cutline.restore.files.MemberReport.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A restore by files on a cluster that is in use: a shard and a config shard, of three members each. */
class FilesInPlaceIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String DB = "shop";
    private static final int USER_WRITES_BLOCKED = 371;

    private static Sandbox sandbox;
    private static LocalCluster cluster;
    private static Restoring files;
    private static EveryMember members;
    private static Snapshot good;

    @BeforeAll
    static void backUp() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(1).configShard());
        cluster = sandbox.cluster();
        files = new Restoring(sandbox, "files");
        members = new EveryMember(cluster);
        run(
                "admin",
                "{enableSharding: 'shop', primaryShard: '%s'}"
                        .formatted(cluster.shard(0).name()));
        run("admin", "{shardCollection: 'shop.orders', key: {customer: 'hashed'}}");
        run(DB, """
                {createIndexes: 'orders', indexes: [{key: {tags: 1, n: -1}, name: 'tags'},
                  {key: {note: 'text'}, name: 'words', textIndexVersion: 2}]}""");
        Menagerie.insert(
                cluster.client(),
                DB,
                "orders",
                5000,
                i -> "{_id: %d, customer: %d, n: %d, tags: ['a', %d], note: 'some words'}".formatted(i, i % 97, i, i));
        run(DB, "{createIndexes: 'users', indexes: [{key: {mail: 1}, name: 'mail', unique: true}]}");
        Menagerie.insert(cluster.client(), DB, "users", 300, i -> "{_id: %d, mail: 'm%d'}".formatted(i, i));
        run(DB, "{create: 'recent', capped: true, size: 100000}");
        Menagerie.insert(cluster.client(), DB, "recent", 20, i -> "{_id: %d}".formatted(i * 7 % 23));
        sandbox.init();
        sandbox.cli().json("backup");
        collection("orders").updateMany(Filters.lt("n", 500), Updates.push("tags", "late"));
        good = files.remember();
    }

    @Test
    void clientsWorkUntilTheSwitchAndTheRestoreCanBeUndone() {
        collection("orders").deleteMany(Filters.gt("n", 4000));
        List<Long> before = members.processIds(cluster.shard(0));
        AtomicBoolean stop = new AtomicBoolean();
        CompletableFuture<Integer> acknowledged = CompletableFuture.supplyAsync(() -> writeUntilBlocked(stop));

        String remarks = files.restore(good).getString("reason");

        stop.set(true);
        int written = acknowledged.join();
        assertThat(members.processIds(cluster.shard(0))).doesNotContainAnyElementsOf(before);
        files.assertHolds(good);
        members.assertEqualAndValid();
        members.awaitNothingLeft();

        collection("users").deleteOne(Filters.eq(1));
        Snapshot later = files.remember();
        String undoTime = remarks.replaceFirst(".*restore to (\\d+,\\d+).*", "$1");
        sandbox.cli().json("restore", "--time", undoTime, "--method", "load", "--yes");
        assertThat(collection("orders").countDocuments()).isEqualTo(4001);
        assertThat(collection("visits").countDocuments()).isPositive().isEqualTo(written);

        // The store has these documents only as the record of where the files came from.
        new Restoring(sandbox).restore(later);
        files.assertHolds(later);
    }

    @Test
    void aCopyOfOneCollectionRestartsOnlyItsShard() {
        List<Long> others = members.processIds(cluster.config());
        String[] copy = {"--only", "shop.users", "--as", "shop.users_then"};

        Number bytesRead = files.restore(good, copy).get("bytesRead", Number.class);

        Document stats = cluster.client().getDatabase(DB).runCommand(new Document("collStats", "users_then"));
        assertThat(bytesRead.longValue())
                .isEqualTo(stats.get("size", Number.class).longValue());
        MongoCollection<BsonDocument> then = collection("users_then");
        assertThat(then.countDocuments(Filters.exists("mail"))).isEqualTo(300);
        assertThat(then.find(Filters.eq("mail", "m7")).hintString("mail").first())
                .isEqualTo(BsonDocument.parse("{_id: 7, mail: 'm7'}"));
        assertThat(members.processIds(cluster.config())).isEqualTo(others);
        members.assertEqualAndValid();
        then.drop();
    }

    /** The config shard's primary is the last of six to restart, so the other shard is armed by then. */
    @Test
    void aShardThatCannotTakeItsFilesIsLoadedAlone() {
        collection("orders").deleteMany(Filters.gt("n", 4000));
        Node last = cluster.config().primary();
        Cli.Running restore = files.start(good);
        Await.until(
                "the config shard's tripwire",
                () -> Iterables.any(
                        last.client().getDatabase("admin").listCollectionNames(),
                        name -> name.startsWith(Tripwire.PREFIX)));
        last.admin(Document.parse("{setParameter: 1, ttlMonitorEnabled: false}"));

        Cli.Result result = restore.await();

        assertThat(last.admin(Document.parse("{setParameter: 1, ttlMonitorEnabled: true}")))
                .containsEntry("was", false);
        result.succeeded();
        assertLeftAsItWas(good);
        assertThat(sandbox.cli().run("events").out().replaceAll("\\s+", " ")).contains("the files could not be taken");
        UUID orders = Rewinding.in(sandbox, DB).uuid("orders");
        assertThat(LoggedInserts.into(orders, cluster.shard(0))).isLessThan(10);
        assertThat(LoggedInserts.into(orders, cluster.config())).isGreaterThan(1000);
        sandbox.cli().json("backup");
        sandbox.cli().json("verify");
    }

    @Test
    void aWriteToStagingDuringTheRestartsFailsTheRestore() {
        Snapshot before = files.judge().now();
        Cli.Result result = whileOneMemberLags(() -> {
            String staging = cluster.client().getDatabase(DB).listCollectionNames().into(new ArrayList<>()).stream()
                    .filter(name -> name.startsWith("cutline.staging."))
                    .findAny()
                    .orElseThrow();
            collection(staging).insertOne(BsonDocument.parse("{_id: 'stray', mail: 'stray'}"));
        });

        assertThat(result.status()).as(result.toString()).isEqualTo(1);
        assertThat(result.json().getString("reason"))
                .contains("a client changed", "shop.users", "No live data was changed");
        assertLeftAsItWas(before);
    }

    @Test
    void cancelLeavesNothingBehind() {
        Snapshot before = files.judge().now();

        Cli.Result result = whileOneMemberLags(() -> sandbox.cli().run("cancel").succeeded());

        assertThat(result.json().getString("reason")).contains("cancelled");
        assertLeftAsItWas(before);
    }

    @Test
    void thePlanSaysWhatIsWrittenAndWhoRestarts() {
        Document plan = dryRun("--json").succeeded().json();

        Map<String, Document> lines = plan.getList("collections", Document.class).stream()
                .collect(Collectors.toMap(line -> line.getString("name"), line -> line));
        assertThat(lines.get("shop.orders")).containsEntry("action", "write").containsEntry("documents", 5000);
        assertThat(lines.get("shop.orders").getString("detail")).contains("the server builds words", "which adds");
        assertThat(lines.get("shop.recent")).containsEntry("action", "load");
        assertThat(lines.get("shop.recent").getString("detail")).contains("it is capped, which adds under 1s");
        assertThat(plan.getList("restarts", String.class))
                .containsExactlyInAnyOrderElementsOf(
                        cluster.members().stream().map(Node::address).toList());
        assertThat(dryRun().succeeded().out()).contains("Restarts: ", "mirrors the oplog must be seeded again");
    }

    @Test
    void aMemberThatMayNotBeRestartedIsRefusedByName() {
        Node member = cluster.shard(0).secondaries().getFirst();
        restartAgent(member, AgentSpec.beside(member).withoutRestarts());
        try {
            Await.until("the refusal", () -> dryRun().status() == 3);

            Cli.Result result = files.attempt(good);

            assertThat(result.status()).isEqualTo(3);
            assertThat(result.json().getString("reason")).contains(member.address(), "--supervised");
        } finally {
            restartAgent(member, AgentSpec.beside(member));
            Await.until("the agent's leave", () -> dryRun().status() == 0);
        }
    }

    @Test
    void tooLittleDiskIsRefusedBeforeAnythingIsBuilt() {
        Node member = cluster.shard(0).secondaries().getFirst();
        List<Long> before = members.processIds(cluster.shard(0));
        Cli.Result result;
        sandbox.agent(member).pause();
        try {
            Await.until("the refusal", () -> {
                sayDiskIsFull(member);
                return dryRun().err().contains("1.0 KB free");
            });
            sayDiskIsFull(member);
            result = files.attempt(good);
        } finally {
            sandbox.agent(member).resume();
        }
        Await.until("its own heartbeat", () -> dryRun().status() == 0);

        assertThat(result.status()).as(result.toString()).isEqualTo(3);
        assertThat(result.json().getString("reason")).contains("it needs about", member.address());
        assertThat(members.processIds(cluster.shard(0))).isEqualTo(before);
        members.awaitNothingLeft();
    }

    /** In the heartbeat of a frozen agent. */
    private static void sayDiskIsFull(Node member) {
        try (Cluster connection = Cluster.connect(new ConnectionString(cluster.uri()))) {
            Table table = connection.control().table();
            Row<BsonDocument> row = table.get("agent/" + member.address()).orElseThrow();
            BsonDocument heartbeat = RawDocument.of(row.value()).decode();
            heartbeat.getDocument("abilities").getDocument("files").put("freeBytes", new BsonInt64(1000));
            assertThat(table.replace(row, heartbeat)).isPresent();
        }
    }

    /** Runs {@code step} once one member has its files, while the restore waits for another whose agent is frozen. */
    private static Cli.Result whileOneMemberLags(Runnable step) {
        List<Node> secondaries = cluster.shard(0).secondaries();
        Child frozen = sandbox.agent(secondaries.getFirst());
        Node other = secondaries.getLast();
        Object process = other.admin(new Document("serverStatus", 1)).get("pid");
        frozen.pause();
        try (Cluster connection = Cluster.connect(new ConnectionString(cluster.uri()));
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            Future<?> _ = timer.scheduleWithFixedDelay(
                    () -> reportProgress(connection.control(), secondaries.getFirst()), 0, 1, TimeUnit.SECONDS);
            Cli.Running restore = files.start(good, "--only", "shop.users");
            Await.until(
                    other + " to restart",
                    () -> !process.equals(
                            other.admin(new Document("serverStatus", 1)).get("pid")));
            step.run();
            return restore.await();
        } finally {
            frozen.resume();
        }
    }

    /** In its agent's place, so that it is waited for however slow the machine is. */
    private static void reportProgress(Control control, Node member) {
        Group group = control.agents().value(member.address()).orElseThrow().group();
        control.operations()
                .running()
                .ifPresent(restore -> new FilesRows(control, restore.id(), group)
                        .report(new MemberReport(member.address(), Stage.BUILDING, 0, 0, System.nanoTime(), 0, "")));
    }

    private static void assertLeftAsItWas(Snapshot before) {
        members.awaitNothingLeft();
        files.assertHolds(before);
        members.assertEqualAndValid();
    }

    /** Any error but the block's fails the test. Returns how many writes were acknowledged. */
    private static int writeUntilBlocked(AtomicBoolean stop) {
        try (MongoClient application = MongoClients.create(cluster.applicationUri())) {
            MongoCollection<Document> visits = application.getDatabase(DB).getCollection("visits");
            int written = 0;
            try {
                for (; !stop.get(); written++) {
                    visits.insertOne(new Document("_id", written));
                }
            } catch (MongoException e) {
                assertThat(e.getCode()).as(e.toString()).isEqualTo(USER_WRITES_BLOCKED);
            }
            return written;
        }
    }

    private static void restartAgent(Node member, AgentSpec spec) {
        sandbox.agent(member).stop();
        sandbox.startAgent(member, spec);
    }

    private static Cli.Result dryRun(String... more) {
        String[] always = {
            "restore",
            "--dry-run",
            "--method",
            "files",
            "--time",
            ClusterTime.of(good.time()).toString()
        };
        return sandbox.cli().run(ObjectArrays.concat(always, more, String.class));
    }

    private static MongoCollection<BsonDocument> collection(String name) {
        return Menagerie.collection(cluster.client(), DB, name);
    }

    private static void run(String db, String command) {
        Menagerie.run(cluster.client(), db, command);
    }
}
