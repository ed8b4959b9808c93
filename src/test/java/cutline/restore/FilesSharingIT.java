package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.IndexOptions;
import cutline.base.Io;
import cutline.filebuild.BuildMain;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Ports;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import cutline.store.server.StoreCall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The way between a group's builds, on a cluster with logins, and what is known of it before a restore. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FilesSharingIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    /** So that a peer's stretch always comes sooner than one's own. */
    private static final Fault FAR_AWAY = new Fault.Delay(Duration.ofSeconds(1));

    private static Sandbox sandbox;
    private static String backup;
    private static Snapshot then;
    private static MongoCollection<Document> documents;
    private static volatile int builders = 3;

    @BeforeAll
    static void backUp() throws IOException {
        sandbox = LAB.sandbox(ClusterSpec.replicaSet());
        FaultyStoreProxy proxy =
                LAB.closing(new FaultyStoreProxy(sandbox.store().endpoint()));
        documents = LAB.closing(MongoClients.create(sandbox.cluster().uri(Access.BACKUP)))
                .getDatabase("admin")
                .getCollection("cutline.documents");
        proxy.inject(FilesSharingIT::isABuildsRead, FAR_AWAY);
        MongoClient client = sandbox.cluster().client();
        Seeder.seed(client, Tollmere.of(1, 100_000));
        MongoCollection<Document> odd = client.getDatabase("odd").getCollection("prices");
        odd.insertOne(Document.parse("{tiny: {$numberDecimal: '1E-315'}, usual: 1}"));
        odd.createIndex(new Document("tiny", 1));
        odd.createIndex(new Document("usual", 1), new IndexOptions().version(1));
        sandbox.cli()
                .run("init", "--store", sandbox.store().url(), "--endpoint", proxy.endpoint(), "--schedule", "off")
                .succeeded();
        backup = sandbox.cli().json("backup").getString("id");
        then = new Judge(client).now();
    }

    @Test
    @Order(1)
    void onlyARoleThatRestoresCanPublishAKey() {
        for (Access level : List.of(Access.OPERATOR, Access.BACKUP)) {
            try (MongoClient client = MongoClients.create(sandbox.cluster().uri(level))) {
                MongoCollection<Document> cards = client.getDatabase("admin").getCollection("cutline.documents");
                for (Runnable write : List.<Runnable>of(
                        () -> cards.insertOne(new Document()),
                        () -> cards.updateOne(new Document(), Document.parse("{$set: {value: 1}}")))) {
                    assertThatThrownBy(write::run)
                            .isInstanceOf(MongoException.class)
                            .hasMessageContaining("not authorized");
                }
            }
        }
    }

    @Test
    @Order(1)
    void theDoctorAndThePlanNameEachIndexThatTheServerWouldBuild() {
        assertThat(doctor()).contains("usual_1 of odd.prices").doesNotContain("tiny_1");

        String mongod =
                Checkout.mongoProgram(ClusterSpec.DEFAULT_VERSION, "mongod").toString();
        sandbox.cli()
                .run(
                        "drill",
                        "--from=" + sandbox.store().url(),
                        "--endpoint=" + sandbox.store().endpoint(),
                        "--dir=" + LAB.newFolder(),
                        "--mongod=" + mongod)
                .succeeded();

        assertThat(doctor()).contains("usual_1 of odd.prices", "tiny_1 of odd.prices");
        assertThat(plan()).contains("the server builds usual_1", "tiny_1 of odd.prices");
    }

    @Test
    @Order(2)
    void withNoOptionMembersTakeFromEachOther() {
        Await.until("the ports to be tried", () -> doctor().contains("ok Building together"));

        assertThat(restore().values()).filteredOn(fromPeers -> fromPeers > 0).hasSizeGreaterThan(1);
    }

    @Test
    @Order(3)
    void aBuildThatIsKilledWhileItSharesCostsNoDocument() {
        ProcessHandle agent =
                sandbox.agent(sandbox.cluster().members().getLast()).handle();
        CompletableFuture<Map<String, Long>> restored = CompletableFuture.supplyAsync(FilesSharingIT::restore);
        Optional<ProcessHandle> writing = Optional.empty();
        while (writing.isEmpty() && !restored.isDone()) {
            writing = agent.children().filter(FilesSharingIT::isWritingATable).findAny();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
        writing.ifPresent(ProcessHandle::destroyForcibly);

        assertThat(restored.join()).hasSize(3);
        assertThat(writing).isPresent();
    }

    @Test
    @Order(4)
    void aClosedPortIsNamedAndAMemberThatIsOffTakesNothing() throws IOException {
        List<Node> members = sandbox.cluster().members();
        Node off = members.get(0);
        Node closed = members.get(1);
        int port = Ports.take();
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.ofLiteral(Ports.HOST))) {
            sandbox.startAgent(off, AgentSpec.beside(off).with("CUTLINE_SHARE_AT", "off"));
            sandbox.startAgent(closed, AgentSpec.beside(closed).withArguments("--share-at", ":" + port));
            String named = "could not reach " + Ports.HOST + ":" + port;
            Await.until("the doctor to name both", () -> {
                String said = doctor();
                return said.contains(named)
                        && said.contains("Building alone: " + off.address())
                        && said.contains("ok Restore by files");
            });
            assertThat(plan()).contains("firewall may be in the way", named);

            builders = 2;
            Map<String, Long> fromPeers = restore();

            assertThat(fromPeers.get(closed.address())).isPositive();
            assertThat(fromPeers)
                    .containsEntry(off.address(), 0L)
                    .containsEntry(members.get(2).address(), 0L);
        }
    }

    @Test
    void anAddressWithNoPortIsWrongUsage() {
        Cli.Result result = LAB.cli()
                .run("agent", "--listen=off", "--node=mongodb://" + Ports.HOST + ":" + Ports.take(), "--share-at=on");

        assertThat(result.status()).isEqualTo(2);
        assertThat(result.err()).contains("HOST:PORT, :PORT or off");
    }

    private static boolean isWritingATable(ProcessHandle process) {
        try (Stream<Path> files = Files.list(Path.of("/proc", Long.toString(process.pid()), "fd"))) {
            return process.info().commandLine().orElse("").contains(BuildMain.class.getName())
                    && files.anyMatch(file -> Io.get(() -> Files.readSymbolicLink(file))
                            .toString()
                            .endsWith(".wt"));
        } catch (IOException | UncheckedIOException _) {
            // The process has ended, or has just closed a file.
            return false;
        }
    }

    private static String doctor() {
        return sandbox.cli().run("doctor").out().replaceAll("\\s+", " ");
    }

    private static String plan() {
        return sandbox.cli()
                .run("restore", "--backup", backup, "--method", "files", "--dry-run")
                .succeeded()
                .out()
                .replaceAll("\\s+", " ");
    }

    /** The bytes that each member took from its peers. */
    private static Map<String, Long> restore() {
        sandbox.cluster().client().getDatabase(Tollmere.DATABASE).drop();
        String id = sandbox.cli()
                .json("restore", "--backup", backup, "--method", "files", "--wait-for", "all", "--yes")
                .getString("id");
        assertThat(new Judge(sandbox.cluster().client()).compare(then)).isEmpty();
        Await.until(
                "every member's last record",
                () -> members(id).stream()
                        .allMatch(member -> Iterables.any(
                                member.getList("spans", Document.class),
                                span -> "restarting".equals(span.get("name")))));
        return members(id).stream()
                .collect(Collectors.toMap(
                        member -> member.getString("host"),
                        member -> member.get("peerBytes", Number.class).longValue()));
    }

    private static List<Document> members(String id) {
        return sandbox.cli().json("explain", id, "--members").getList("members", Document.class);
    }

    /** A build that has published its card reads nothing until the others have, so none is done before another begins. */
    private static boolean isABuildsRead(StoreCall call) {
        Optional<ProcessHandle> agent = ProcessHandle.of(call.pid())
                .filter(process -> process.info().commandLine().orElse("").contains(BuildMain.class.getName()))
                .flatMap(ProcessHandle::parent);
        Optional<Node> member = sandbox.cluster().members().stream()
                .filter(each ->
                        agent.isPresent() && sandbox.agent(each).handle().equals(agent.get()))
                .findAny();
        if (call.rangeBytes() == 0 || member.isEmpty()) {
            return false;
        }
        Await.until("the other builds' cards", () -> {
            Set<String> published = documents
                    .distinct("value.host", Filters.regex("_id", "/peer/"), String.class)
                    .into(new HashSet<>());
            return published.size() == builders
                    || !published.contains(member.get().address());
        });
        return true;
    }
}
