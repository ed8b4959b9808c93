package cutline.lab;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.MongoClient;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cutline lab load}. */
@Command(
        name = "load",
        description =
                "Runs Tollmere's traffic, seeding first if need be. Give it the --size, --shape and --seed that the cluster was seeded with.")
final class LoadCommand implements Runnable {
    @Mixin
    Output output;

    @Mixin
    ClientOption cluster;

    @Mixin
    DataOptions dataOptions;

    @Option(names = "--for", paramLabel = "DURATION", description = "Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    @Option(
            names = "--rate",
            paramLabel = "N",
            converter = Count.class,
            description = "Writes a second. Default: as many as it can.")
    int rate = TrafficSpec.FLAT_OUT;

    @Option(names = "--threads", paramLabel = "N", converter = Count.class, description = "Default: 8.")
    int threads = 8;

    @Option(
            names = "--batch",
            paramLabel = "N",
            converter = Count.class,
            description = "Writes to a request. Default: 1.")
    int batch = 1;

    @Override
    public void run() {
        Tollmere data = dataOptions.data();
        try (MongoClient client = cluster.connect()) {
            if (!Seeder.isSeeded(client)) {
                output.note("Seeding %,d shipments.".formatted(data.shipments()));
                Seeder.seed(client, data);
            }
            Traffic traffic = Traffic.start(
                    client,
                    data,
                    TrafficSpec.atRate(data.seed(), rate).withThreads(threads).withBatch(batch));
            Uninterruptibles.sleepUninterruptibly(duration);
            print(traffic.stop());
        }
    }

    private void print(Traffic.Report report) {
        output.result(
                Json.object(
                        "writes", report.writes(),
                        "errors", report.errors(),
                        "seconds", report.elapsed().toMillis() / 1e3,
                        "p50Millis", report.p50().toNanos() / 1e6,
                        "p99Millis", report.p99().toNanos() / 1e6,
                        "maxMillis", report.max().toNanos() / 1e6),
                report.toString());
    }
}
