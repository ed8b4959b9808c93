package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.filebuild.BuildMain;
import cutline.kit.ChangedSource;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import cutline.store.server.FaultyStoreProxy.Rule;
import cutline.store.server.StoreCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The builds of a restore by files lose their store. */
class FilesStoreOutageIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Fault EXPIRED = new Fault.Answer(400, "ExpiredToken");

    private static Sandbox sandbox;
    private static FaultyStoreProxy proxy;
    private static String backup;
    private static Snapshot then;

    @BeforeAll
    static void backUp() throws IOException {
        sandbox = LAB.sandbox(ClusterSpec.replicaSet());
        proxy = LAB.closing(new FaultyStoreProxy(sandbox.store().endpoint()));
        Seeder.seed(sandbox.cluster().client(), Tollmere.of(1, 20_000));
        sandbox.cli()
                .run("init", "--store", sandbox.store().url(), "--endpoint", proxy.endpoint(), "--schedule", "off")
                .succeeded();
        backup = sandbox.cli().json("backup").getString("id");
        then = new Judge(sandbox.cluster().client()).now();
    }

    @Test
    void theyWaitSayWhyAndGoOn() {
        Cli.Running restore;
        try (Rule _ = proxy.inject(call -> builder(call).isPresent(), EXPIRED)) {
            restore = startRestore();
            Await.until(
                    "status to say why",
                    () -> sandbox.cli().run("status").out().matches("(?s).*waiting for the store.*ExpiredToken.*"));
        }

        assertRestores(restore);
        assertThat(sandbox.cluster().members())
                .noneMatch(member -> sandbox.agent(member).log().contains("will build again"));
    }

    @Test
    void afterTheLimitTheRestoreFailsAndTheNextGoesOnFromWhatIsBuilt() throws IOException {
        List<Node> members = sandbox.cluster().members();
        // The primary takes its files last, so it still has them when the restore fails.
        Node served = sandbox.cluster().config().primary();
        Path limitHasPassed = LAB.newFolder().resolve("limit");
        String overdue = "member.isOverdue(GIVE_UP_AFTER)";
        Path hasty = new ChangedSource(
                        "restore/files/GroupFileSwap.java",
                        overdue,
                        "(member.report().waitsForStore() && new java.io.File(\"%s\").exists())"
                                .formatted(limitHasPassed))
                .buildInto(LAB.newFolder());
        members.forEach(
                member -> sandbox.startAgent(member, AgentSpec.beside(member).launchedBy(hasty)));

        try (Rule _ = proxy.inject(call -> !builder(call).orElse(served).equals(served), EXPIRED)) {
            Cli.Running first = startRestore();
            Await.until(
                    "one build to end",
                    () -> FilesDrill.sideFiles(served).anyMatch(restore -> Files.exists(restore.resolve("plan"))));
            Files.createFile(limitHasPassed);
            Cli.Result failed = first.await();
            assertThat(failed.status()).as(failed.toString()).isEqualTo(1);
            assertThat(failed.json().getString("reason")).contains("the store could not be read", "ExpiredToken");
        }
        Files.delete(limitHasPassed);
        Await.until(
                "every member to keep its build",
                () -> members.stream()
                        .allMatch(member -> Files.exists(FilesDrill.side(member).resolve("kept"))));

        Map<Node, Long> bytesAsked = new ConcurrentHashMap<>();
        try (Rule _ = proxy.inject(
                call -> builder(call)
                        .map(member -> bytesAsked.merge(member, call.rangeBytes(), Long::sum))
                        .isPresent(),
                Fault.NONE)) {
            assertRestores(startRestore());
        }
        assertThat(bytesAsked.getOrDefault(served, 0L)).isLessThan(Collections.max(bytesAsked.values()) / 4);
    }

    private static Cli.Running startRestore() {
        sandbox.cluster()
                .client()
                .getDatabase(Tollmere.DATABASE)
                .getCollection("shipments")
                .deleteOne(new Document());
        Await.until(
                "the agents to be ready",
                () -> sandbox.cli()
                                .run("restore", "--backup", backup, "--method", "files", "--dry-run")
                                .status()
                        == 0);
        return sandbox.cli().start("restore", "--backup", backup, "--method", "files", "--yes", "--json");
    }

    private static void assertRestores(Cli.Running restore) {
        restore.await().succeeded();
        assertThat(new Judge(sandbox.cluster().client()).compare(then)).isEmpty();
        assertThat(sandbox.cli().run("events").out()).doesNotContain("loading its", "loading every");
        EveryMember members = new EveryMember(sandbox.cluster());
        members.awaitNothingLeft();
        members.assertEqualAndValid();
    }

    /** The member whose build made the call. */
    private static Optional<Node> builder(StoreCall call) {
        Optional<ProcessHandle> agent = ProcessHandle.of(call.pid())
                .filter(process -> process.info().commandLine().orElse("").contains(BuildMain.class.getName()))
                .flatMap(ProcessHandle::parent);
        return agent.flatMap(parent -> sandbox.cluster().members().stream()
                .filter(member -> sandbox.agent(member).handle().equals(parent))
                .findAny());
    }
}
