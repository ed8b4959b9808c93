package cutline.tools;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.MongoClient;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.ClientOption;
import cutline.lab.Count;
import cutline.lab.DataOptions;
import cutline.lab.LabTool;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cutline lab latency}. */
@Command(
        name = "latency",
        description =
                "Compares the latency of steady writes with and without full backups, in turn, on a seeded cluster.")
public final class LatencyCommand implements Runnable, LabTool {
    private static final int THREADS = 32;

    @Mixin
    Output output;

    @Mixin
    ClientOption cluster;

    @Mixin
    DataOptions dataOptions;

    @Option(names = "--rate", paramLabel = "N", converter = Count.class, description = "Writes a second. Default: 500.")
    int rate = 500;

    @Option(names = "--rounds", paramLabel = "N", converter = Count.class, description = "Default: 3.")
    int rounds = 3;

    @Option(names = "--for", paramLabel = "DURATION", description = "The least of each half of a round. Default: 20s.")
    Duration window = Duration.ofSeconds(20);

    private final List<String> lines = new ArrayList<>();

    @Override
    public void run() {
        Path logs = Folders.create(Checkout.root().resolve("target/latency"));
        Cli cli = Cli.of(
                        Checkout.launcher(),
                        Map.of("CUTLINE_CLUSTER", cluster.parsed().getConnectionString()),
                        logs)
                .limitedTo(Duration.ofDays(1));
        TrafficSpec steady = TrafficSpec.atRate(dataOptions.data().seed(), rate).withThreads(THREADS);
        String last = "";
        try (MongoClient client = cluster.connect();
                Traffic traffic = Traffic.start(client, dataOptions.data(), steady)) {
            Uninterruptibles.sleepUninterruptibly(window);
            record("warming up", traffic);
            for (int round = 0; round < rounds; round++) {
                Uninterruptibles.sleepUninterruptibly(window);
                record("no backup", traffic);
                int backups = 0;
                for (Stopwatch busy = Stopwatch.createStarted(); busy.elapsed().compareTo(window) < 0; backups++) {
                    last = cli.json("backup", "--full").getString("id");
                }
                record(backups + " backups", traffic);
            }
        }
        cli.run("verify", last).succeeded();
        output.result(Json.object("windows", lines), "The last backup equals the cluster.");
    }

    private void record(String what, Traffic traffic) {
        lines.add(what + ": " + traffic.report());
        output.note(lines.getLast());
    }
}
