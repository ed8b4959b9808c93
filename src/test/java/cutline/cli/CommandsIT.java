package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Ports;
import cutline.lab.sandbox.Sandbox;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An operator's first day with one cluster, through the real command. Each test builds on the ones before. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CommandsIT {
    private static final Pattern PAGE_URL = Pattern.compile("/health at (\\S+)");

    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static Cli cli;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(1).electionTimeout(Duration.ofSeconds(4)));
        cli = sandbox.cli();
        cli.run("lab", "seed", "--size", "10MB").succeeded();
    }

    @Test
    @Order(1)
    void beforeInitEachCommandSaysWhatToDo() {
        Cli.Result backup = cli.run("backup", "--json");

        assertThat(backup.status()).isEqualTo(3);
        assertThat(backup.json()).containsEntry("state", "refused");
        assertThat(backup.err()).contains("cutline init");
        assertThat(cli.json("status")).containsEntry("restorable", List.of()).containsEntry("operation", null);
        assertThat(cli.run("doctor").status()).isEqualTo(1);
        assertThat(cli.run("init").status()).isEqualTo(2);
        assertThat(LAB.cli().with("CUTLINE_CLUSTER", "").run("status").status()).isEqualTo(2);
    }

    @Test
    @Order(1)
    void aWrongAddressIsNamedAtOnce() {
        Cli.Result agent = cli.limitedTo(Duration.ofMinutes(1))
                .run("agent", "--node", sandbox.cluster().uri(), "--listen", "off");
        assertThat(agent.status()).isEqualTo(3);
        assertThat(agent.err()).contains("not beside a mongos");

        String nobody = Ports.HOST + ":" + Ports.take();
        Cli.Result status = cli.run("status", "--cluster", nobody);
        assertThat(status.status()).isEqualTo(1);
        assertThat(status.err())
                .contains("(" + nobody + ": Connection refused)")
                .hasLineCount(1);
    }

    @Test
    @Order(1)
    void initRefusesAStoreThatAcceptsASecondWriteToOneKey() throws IOException {
        Set<String> written = ConcurrentHashMap.newKeySet();
        try (FaultyStoreProxy careless = new FaultyStoreProxy(sandbox.store().endpoint())) {
            careless.inject(call -> call.isPut() && !written.add(call.target()), new Fault.Answer(200, "OK"));

            Cli.Result init = cli.run("init", "--store", "s3://backups/careless", "--endpoint", careless.endpoint());

            assertThat(init.status()).isEqualTo(3);
            assertThat(init.err()).contains("ignores If-None-Match");
        }
        assertThat(cli.json("status")).containsEntry("settings", null);
    }

    @Test
    @Order(2)
    void initStartsTheFirstBackup() {
        cli.json(
                "init",
                "--store",
                sandbox.store().url(),
                "--endpoint",
                sandbox.store().endpoint());

        String id = cli.json("events").getList("events", Document.class).stream()
                .filter(event -> event.getString("message").equals("started backup"))
                .findFirst()
                .orElseThrow()
                .getString("job");
        Document result = cli.json("wait", id);
        assertThat(result).containsEntry("state", "done").containsKeys("id", "reason", "bytesStored");
        assertThat(result.getString("time")).matches("\\d+,\\d+");
        assertThat(result.get("bytesRead", Number.class).longValue()).isGreaterThan(5_000_000);
    }

    @Test
    @Order(3)
    void initAgainChangesOnlyWhatIsNamed() {
        assertThat(cli.json("init", "--retain", "2 weeks")).containsEntry("schedule", "0 * * * *");
        assertThat(cli.json("init", "--store", sandbox.store().url() + "/", "--schedule", "OFF"))
                .containsEntry("retainSeconds", 14 * 86_400)
                .containsEntry("endpoint", sandbox.store().endpoint());
        Await.until("no operation", () -> cli.json("status").get("operation") == null);
    }

    @Test
    @Order(4)
    void anotherClusterCannotTakeTheStoreButCanListIt() {
        LocalCluster other = LAB.cluster(ClusterSpec.replicaSet().members(1));
        Cli theirs = cli.with("CUTLINE_CLUSTER", other.uri());

        Cli.Result init = theirs.run(
                "init",
                "--store",
                sandbox.store().url(),
                "--endpoint",
                sandbox.store().endpoint());

        assertThat(init.status()).isEqualTo(3);
        assertThat(init.err()).contains("another cluster");
        assertThat(theirs.json("status")).containsEntry("settings", null);
        Document list = LAB.cli()
                .json(
                        "list",
                        "--from",
                        sandbox.store().url(),
                        "--endpoint",
                        sandbox.store().endpoint());
        assertThat(list.getList("backups", Document.class).getFirst()).containsEntry("state", "done");
        assertThat(list.getList("restorable", Document.class)).hasSize(1);
    }

    @Test
    @Order(5)
    void everyAgentServesHealthAndMetrics() throws IOException {
        for (Child agent : sandbox.agents()) {
            assertThat(get(agent, "health")).isEqualTo("ok\n");
            assertThat(get(agent, "metrics"))
                    .contains(
                            "cutline_restorable_lag_seconds{", "cutline_oplog_headroom_seconds{", "cutline_log_token{");
        }
        assertThat(Document.parse(get(sandbox.agents().getLast(), "status.json"))
                        .getList("groups", Document.class))
                .hasSize(2);
        assertThat(cli.run("doctor").succeeded().out()).contains("ok Store", "ok Agents", "ok Disks");
        Await.until(
                "the agents to measure their machines",
                () -> cli.run("doctor").out().contains("ok Hardware"));
    }

    @Test
    @Order(6)
    void waitingOutlastsAConfigFailover() {
        Cli.Running backup = cli.start("backup", "--full", "--max-rate", "700KB/s", "--json");
        Await.value("a holder", () -> sandbox.heldGroup("shard0"));
        Node primary = sandbox.cluster().config().primary();

        primary.kill();

        Cli.Result result = backup.await().succeeded();
        primary.start();
        assertThat(result.out()).hasLineCount(1);
        assertThat(result.err()).containsPattern("MB of .* left").doesNotContain("\r");
    }

    @Test
    @Order(7)
    void aStoppedAgentHandsOverAndTheBackupCanBeCancelled() {
        String id =
                cli.json("backup", "--full", "--max-rate", "20KB", "--no-wait").getString("id");
        String holder =
                Await.value("a holder", () -> sandbox.heldGroup("shard0")).getString("holder");
        Cli.Result conflict = cli.run("backup", "--json");
        assertThat(conflict.status()).isEqualTo(3);
        assertThat(conflict.json().getString("reason")).contains(id);

        Child agent = sandbox.agent(sandbox.cluster().member(holder));
        agent.stop();

        assertThat(agent.awaitExit()).isZero();
        Await.until(
                "the takeover in the events",
                () -> cli.run("events", id).out().contains("took over shard0 from " + holder));
        assertThat(cli.run("cancel", "another").status()).isEqualTo(3);
        cli.run("cancel").succeeded();
        Cli.Result waited = cli.run("wait", id, "--json");
        assertThat(waited.status()).isEqualTo(1);
        assertThat(waited.json()).containsEntry("state", "failed");
        assertThat(cli.run("status").out()).contains("The last backup failed: cancelled");
    }

    @Test
    @Order(8)
    void statusStillAnswersWithoutTheStore() {
        sandbox.store().process().kill();

        assertThat(cli.run("status").succeeded().out())
                .startsWith("!! The store cannot be read")
                .contains("shard0");
    }

    private static String get(Child agent, String path) throws IOException {
        String url = PAGE_URL.matcher(agent.log()).results().toList().getLast().group(1);
        return Resources.toString(URI.create(url + path).toURL(), StandardCharsets.UTF_8);
    }
}
