package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.store.KeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StaleKeyIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aRunningAgentThatMissedARotationLeavesTheWorkToItsPeer() throws IOException {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.replicaSet());
        Path current = LAB.newFolder().resolve("key.json");
        new KeyFile(current).create();
        Path stale = Files.copy(current, current.resolveSibling("stale.json"));
        Cli cli = sandbox.cli().with(KeyFile.VARIABLE, current.toString());
        Node primary = sandbox.cluster().config().primary();
        sandbox.startAgent(primary, AgentSpec.beside(primary).with(KeyFile.VARIABLE, current.toString()));
        cli.json(
                "init",
                "--store",
                sandbox.store().url(),
                "--endpoint",
                sandbox.store().endpoint(),
                "--schedule",
                "off");
        cli.json("backup");
        // An idle secondary's agent is the first to claim a backup.
        Node secondary = sandbox.cluster().config().secondaries().getFirst();
        sandbox.startAgent(secondary, AgentSpec.beside(secondary).with(KeyFile.VARIABLE, stale.toString()));
        try (Cluster cluster =
                Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
            Await.until("its heartbeat", () -> cluster.control().agents().list().size() == 2);
        }

        new KeyFile(current).rotate();
        sandbox.awaitRestorable(
                ClusterTime.of(new Judge(sandbox.cluster().client()).now().time()), cli);

        assertThat(cli.json("backup").getString("state")).isEqualTo("done");
        Await.until("status to name it", () -> cli.run("status").out().contains("wrong key"));
    }
}
