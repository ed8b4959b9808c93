package cutline.fault;

import static cutline.fault.Drill.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import java.util.List;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ConflictIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int COMMANDS = 50;
    private static final int REFUSED = 3;
    private static Drill drill;

    @BeforeAll
    static void start() throws Exception {
        drill = Drill.start(LAB);
    }

    @Test
    void oneOfFiftyCommandsRunsAndCancelFreesTheLock() {
        String earlier = drill.cli().json("backup").getString("id");
        List<Cli.Result> results = Stream.generate(
                        () -> drill.cli().start("backup", "--full", "--max-rate", "10KB", "--no-wait", "--json"))
                .limit(COMMANDS)
                .toList()
                .stream()
                .map(Cli.Running::await)
                .toList();

        List<Cli.Result> winners =
                results.stream().filter(result -> result.status() == 0).toList();
        assertThat(winners).hasSize(1);
        String running = winners.getFirst().json().getString("id");
        assertThat(results).filteredOn(result -> result.status() != 0).allSatisfy(loser -> {
            assertThat(loser.status()).isEqualTo(REFUSED);
            assertThat(loser.json().getString("reason"))
                    .contains(running, "started at", System.getProperty("user.name"));
        });
        Cli.Result restore = drill.cli().run("restore", "--backup", earlier, "--yes");
        assertThat(restore.status()).isEqualTo(REFUSED);
        assertThat(restore.err()).contains(running);

        Drill.report(
                "cancel ms", drill.cli().run("cancel").succeeded().elapsed().toMillis());
        String next = drill.startBackup("--full");
        assertThat(drill.await(running).getString("reason")).contains("cancelled");
        drill.requireExact(next);
    }

    @Test
    void killingTheCommandChangesNothing() {
        Cli.Running command = drill.cli().start("backup", "--full", "--max-rate", Drill.SLOW_RATE);
        Await.value("a holder", () -> drill.sandbox.heldGroup(SHARD));
        String backup =
                drill.cli().json("status").get("operation", Document.class).getString("id");

        command.process().destroyForcibly();

        drill.requireExact(backup);
    }
}
