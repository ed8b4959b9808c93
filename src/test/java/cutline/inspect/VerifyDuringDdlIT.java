package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoClient;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.past.ClusterAt;
import cutline.run.RunReader;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.bson.Document;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A DDL command makes a router's snapshot differ from the store. However long it lasts, that is no fault of the store. */
class VerifyDuringDdlIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int DOCUMENTS = 100;

    private static Sandbox sandbox;
    private static MongoClient client;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands());
        client = sandbox.cluster().client();
        fill("lasting", "orders");
        sandbox.init();
        sandbox.cli().json("backup");
    }

    @Test
    void aDropThatIsStalledIsNotADifference() {
        fill("doomed", "first");
        fill("doomed", "second");
        Node primary = sandbox.cluster().shard(0).primary();
        primary.admin(Document.parse("{configureFailPoint: 'failCommand', mode: 'alwaysOn', data: {errorCode: 6,"
                + " failCommands: ['_shardsvrParticipantBlock'], failInternalCommands: true}}"));
        CompletableFuture<Void> drop = CompletableFuture.runAsync(client.getDatabase("doomed")::drop);
        Document live;
        try {
            Await.until(
                    "the drop to pass its point of no return",
                    () -> primary.client()
                                    .getDatabase("config")
                                    .getCollection("system.sharding_ddl_coordinators")
                                    .countDocuments(new Document("phase", "drop"))
                            > 0);
            awaitLog();
            live = sandbox.cli().json("verify").get("live", Document.class);
            assertThat(drop).isNotDone();
        } finally {
            primary.admin(Document.parse("{configureFailPoint: 'failCommand', mode: 'off'}"));
            drop.join();
        }

        assertThat(live.getList("differences", String.class)).isEmpty();
        assertThat(live.getList("skipped", String.class))
                .isNotEmpty()
                .allMatch(line -> line.startsWith("doomed."))
                .anyMatch(line -> line.contains("dropDatabase"));
        assertThat(live.getInteger("documents")).isGreaterThanOrEqualTo(DOCUMENTS);
    }

    @Test
    void whatTheServerWillNotReadForAnotherReasonFailsTheCheck() {
        Node primary = sandbox.cluster().shard(0).primary();
        primary.admin(Document.parse("{configureFailPoint: 'failCommand', mode: 'alwaysOn', data: {errorCode: 239,"
                + " failCommands: ['find'], namespace: 'lasting.orders', failInternalCommands: true}}"));
        try {
            Cli.Result verify = sandbox.cli().run("verify");

            assertThat(verify.out())
                    .contains("Not compared: lasting.orders", "INCOMPLETE")
                    .doesNotContain("DIFFERENT");
            assertThat(verify.status()).isOne();
        } finally {
            primary.admin(Document.parse("{configureFailPoint: 'failCommand', mode: 'off'}"));
        }
    }

    /** The router then answers, even for a snapshot from before the drop, that there are no documents. */
    @Test
    void aDropThatTheLogHasNotReachedIsNotADifference() {
        fill("brief", "orders");
        client.getDatabase("brief").getCollection("unsharded").insertOne(new Document());
        awaitLog();
        sandbox.agents().forEach(Child::pause);
        try (ObjectStore store = open();
                Cluster cluster =
                        Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
            client.getDatabase("brief").drop();

            LiveComparison.Result result = new LiveComparison(
                            new Archive(store),
                            cluster.router(cluster.connector().hosts()),
                            new SystemClock(),
                            LiveComparison.PIECE_BYTES)
                    .run(_ -> {});

            assertThat(result.differences()).isEmpty();
            assertThat(result.skipped()).hasSize(2).allMatch(line -> line.matches("brief\\..*has been dropped.*"));
        } finally {
            sandbox.agents().forEach(Child::resume);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"collection", "database"})
    void historyDatesADropAtTheFirstTimeThatARestoreLacksIt(String dropped) {
        String db = "dated-" + dropped;
        fill(db, "orders");
        if (dropped.equals("database")) {
            client.getDatabase(db).drop();
        } else {
            client.getDatabase(db).getCollection("orders").drop();
        }
        awaitLog();

        Document last = sandbox.cli()
                .json("history", db + ".orders", "--id", "7")
                .getList("versions", Document.class)
                .getLast();

        assertThat(last.getString("change")).isEqualTo("deleted");
        ClusterTime time = Sandbox.time(last, "time");
        try (ObjectStore store = open()) {
            ArchiveView view = new Archive(store).view();
            RunReader reader = new RunReader(store);
            assertThat(ClusterAt.of(view, time, reader).collection(db, "orders"))
                    .isEmpty();
            assertThat(ClusterAt.of(view, new ClusterTime(time.value() - 1), reader)
                            .collection(db, "orders"))
                    .isPresent();
        }
    }

    /** The router answers as it does for a group without a primary, and more often than the comparison tries newer times. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            find            | admin.cutline.state | export --only lasting --out OUT
            find            | admin.cutline.state | status
            find            |                     | events
            find            | lasting.orders      | verify
            listCollections |                     | verify
            aggregate       |                     | find lasting.orders --where {$expr:true}
            """)
    void aCommandThatReadsSitsOutAnElection(
            String failing, @Nullable String namespace, String command, @TempDir Path out) {
        awaitLog();
        Document data = new Document("failCommands", List.of(failing))
                .append("appName", "cutline")
                .append("errorCode", 133);
        if (namespace != null) {
            data.append("namespace", namespace);
        }
        Node router = sandbox.cluster().routers().getFirst();
        router.admin(new Document("configureFailPoint", "failCommand")
                .append("mode", new Document("times", 4))
                .append("data", data));
        try {
            sandbox.cli().run(command.replace("OUT", out.toString()).split(" ")).succeeded();
        } finally {
            router.admin(Document.parse("{configureFailPoint: 'failCommand', mode: 'off'}"));
        }
    }

    private static void fill(String db, String name) {
        sandbox.cluster()
                .admin(new Document("enableSharding", db)
                        .append("primaryShard", sandbox.cluster().shard(0).name()));
        sandbox.cluster()
                .admin(new Document("shardCollection", db + "." + name).append("key", new Document("_id", "hashed")));
        client.getDatabase(db)
                .getCollection(name)
                .insertMany(IntStream.range(0, DOCUMENTS)
                        .mapToObj(id -> new Document("_id", id))
                        .toList());
    }

    private static void awaitLog() {
        sandbox.awaitRestorable(ClusterTime.of(new Judge(client).time()));
    }

    private static ObjectStore open() {
        return Stores.open(
                StoreAddress.parse(sandbox.store().url(), sandbox.store().endpoint()));
    }
}
