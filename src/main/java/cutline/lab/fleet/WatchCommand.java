package cutline.lab.fleet;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.RateLimiter;
import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.base.SystemClock;
import cutline.cli.ClusterOption;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.mongo.Cluster;
import cutline.store.ObjectStore;
import cutline.store.Stores;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "watch",
        description = "Measures how far the restorable time trails this host's clock, and the config primary's load.")
final class WatchCommand implements Runnable {
    private static final double SAMPLES_PER_SECOND = 2.7;

    @Mixin
    Output output;

    @Mixin
    ClusterOption cluster;

    @Option(names = "--for", paramLabel = "DURATION", description = "Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    private final Clock clock = new SystemClock();

    @Override
    public void run() {
        try (Cluster connected = cluster.connect();
                ObjectStore store =
                        Stores.open(connected.control().requireSettings().store())) {
            ConfigPrimary primary = ConfigPrimary.of(connected);
            int agents = connected.control().agents().list().size();
            Archive archive = new Archive(store);
            // The first reading also loads classes and opens connections.
            lagSeconds(archive);
            Multiset<String> before = primary.commands();
            Duration began = clock.uptime();
            RateLimiter pace = RateLimiter.create(SAMPLES_PER_SECOND);
            List<Double> lags = new ArrayList<>();
            while (clock.since(began).compareTo(duration) < 0) {
                pace.acquire();
                lags.add(lagSeconds(archive));
            }
            Multiset<String> commands = Multisets.difference(primary.commands(), before);
            double seconds = clock.since(began).toMillis() / 1e3;
            output.note("Commands in %.1f s: %s".formatted(seconds, Multisets.copyHighestCountFirst(commands)));
            print(lags, (commands.size() - commands.count(ConfigPrimary.REPLICATION)) / seconds, agents);
        }
    }

    /** From the start of the newest restorable time's second to the end of the reading, so it errs on the long side. */
    private double lagSeconds(Archive archive) {
        Instant newest = archive.view().window().spans().getLast().to().instant();
        return Duration.between(newest, clock.now()).toMillis() / 1e3;
    }

    private void print(List<Double> lags, double commandsPerSecond, int agents) {
        double p50 = Quantiles.median().compute(lags);
        double p99 = Quantiles.percentiles().index(99).compute(lags);
        double max = Collections.max(lags);
        output.result(
                Json.object(
                        "samples",
                        lags.size(),
                        "lagP50",
                        p50,
                        "lagP99",
                        p99,
                        "lagMax",
                        max,
                        "commandsPerSecond",
                        commandsPerSecond,
                        "agents",
                        agents),
                "Restorable lag over %d samples: p50 %.1f s, p99 %.1f s, max %.1f s. Config primary: %.0f commands/s besides replication, %.2f for each of %d agents."
                        .formatted(lags.size(), p50, p99, max, commandsPerSecond, commandsPerSecond / agents, agents));
    }
}
