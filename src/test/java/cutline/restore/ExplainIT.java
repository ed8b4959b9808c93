package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.filebuild.BuildMain;
import cutline.kit.Lab;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import cutline.store.server.FaultyStoreProxy.Rule;
import cutline.store.server.StoreCall;
import java.io.IOException;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What real agents record. Each fault lasts until it shows, so no speed matters. */
class ExplainIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static FaultyStoreProxy proxy;
    private static String backup;

    @BeforeAll
    static void backUp() throws IOException {
        sandbox = LAB.sandbox(ClusterSpec.replicaSet());
        proxy = LAB.closing(new FaultyStoreProxy(sandbox.store().endpoint()));
        Seeder.seed(sandbox.cluster().client(), Tollmere.of(1, 20_000));
        sandbox.cli()
                .run("init", "--store", sandbox.store().url(), "--endpoint", proxy.endpoint(), "--schedule", "off")
                .succeeded();
        backup = sandbox.cli().json("backup").getString("id");
    }

    @Test
    void aBackupHasItsPhasesBytesAndLimit() {
        Await.until(
                "its copy to be recorded",
                () -> phasesOf(backup).contains("copying") && explain(backup).getDouble("limitSeconds") > 0);

        assertThat(explain(backup).getList("members", Document.class))
                .anyMatch(member -> number(member, "bytes") > 0 && number(member, "storeBytes") > 0);
        assertThat(sandbox.cli().run("explain", backup).succeeded().out()).contains("The backup " + backup + " took");
    }

    @Test
    void aRestoreShowsAStoreThatIsAwayAndAFrozenMemberWhileItRuns() {
        Await.until(
                "the agents to be ready",
                () -> sandbox.cli()
                                .run("restore", "--backup", backup, "--method", "files", "--dry-run")
                                .status()
                        == 0);
        Node frozen = sandbox.cluster().config().secondaries().getFirst();
        String id;
        try (Rule _ = proxy.inject(ExplainIT::isOfABuild, new Fault.Answer(400, "ExpiredToken"))) {
            id = sandbox.cli()
                    .json("restore", "--backup", backup, "--method", "files", "--yes", "--no-wait")
                    .getString("id");
            Await.until(
                    "every build to show its wait for the store",
                    () -> explain(id).getList("members", Document.class).stream()
                                    .filter(ExplainIT::buildWaitedForStore)
                                    .count()
                            == 3);
            sandbox.agent(frozen).pause();
            try {
                Await.until("its silence to show", () -> wasAbsent(frozen, id));
                Await.until("it to be named", () -> slowest().equals(List.of(frozen.address(), "server")));
            } finally {
                sandbox.agent(frozen).resume();
            }
        }
        sandbox.cli().run("wait", id).succeeded();

        Await.until("the last writes", () -> phasesOf(id).containsAll(List.of("starting", "building", "restarting")));
        assertThat(wasAbsent(frozen, id)).isTrue();
    }

    private static boolean isOfABuild(StoreCall call) {
        return ProcessHandle.of(call.pid())
                .flatMap(process -> process.info().commandLine())
                .filter(command -> command.contains(BuildMain.class.getName()))
                .isPresent();
    }

    private static boolean wasAbsent(Node member, String id) {
        return explain(id).getList("members", Document.class).stream()
                .filter(each -> each.getString("host").equals(member.address()))
                .flatMap(each -> each.getList("spans", Document.class).stream())
                .anyMatch(span -> span.getString("name").equals("absent"));
    }

    private static List<String> slowest() {
        Document slowest =
                sandbox.cli().json("status").get("operation", Document.class).get("slowest", Document.class);
        return List.of(slowest.getString("host"), slowest.getString("cause"));
    }

    private static boolean buildWaitedForStore(Document member) {
        return member.getList("spans", Document.class).stream()
                .anyMatch(span -> span.getString("name").equals("building")
                        && number(span.get("spent", Document.class), "store") > 0);
    }

    private static List<String> phasesOf(String id) {
        return explain(id).getList("phases", Document.class).stream()
                .map(phase -> phase.getString("name"))
                .toList();
    }

    private static Document explain(String id) {
        return sandbox.cli().json("explain", id, "--members");
    }

    private static double number(Document json, String field) {
        return json.get(field, Number.class).doubleValue();
    }
}
