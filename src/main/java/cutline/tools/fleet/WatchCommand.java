package cutline.tools.fleet;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.RateLimiter;
import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.GroupView;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.cli.ClusterOption;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.control.Lease;
import cutline.mongo.Cluster;
import cutline.mongo.Connector;
import cutline.mongo.MajorityPoint;
import cutline.mongo.Server;
import cutline.store.ObjectStore;
import cutline.store.Stores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "watch",
        description = "Measures how far the restorable time trails this host's clock, and the config primary's load.")
final class WatchCommand implements Runnable {
    private static final double SAMPLES_PER_SECOND = 2.7;
    private static final double WORTH_EXPLAINING_SECONDS = 4.5;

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
            archive.view();
            Multiset<String> before = primary.commands();
            Duration began = clock.uptime();
            RateLimiter pace = RateLimiter.create(SAMPLES_PER_SECOND);
            List<Double> lags = new ArrayList<>();
            while (clock.since(began).compareTo(duration) < 0) {
                pace.acquire();
                ArchiveView view = archive.view();
                lags.add(lagSeconds(view));
                if (lags.getLast() > WORTH_EXPLAINING_SECONDS) {
                    output.note("%.1f s: %s".formatted(lags.getLast(), laggard(connected, view)));
                }
            }
            Multiset<String> commands = Multisets.difference(primary.commands(), before);
            double seconds = clock.since(began).toMillis() / 1e3;
            output.note("Commands in %.1f s: %s".formatted(seconds, Multisets.copyHighestCountFirst(commands)));
            print(lags, (commands.size() - commands.count(ConfigPrimary.REPLICATION)) / seconds, agents);
        }
    }

    /** From the start of the newest restorable time's second to the end of the reading, so it errs on the long side. */
    private double lagSeconds(ArchiveView view) {
        return age(view.window().spans().getLast().to());
    }

    /** Tells a slow log holder from a prepared transaction, and from a lagging member or majority. */
    private String laggard(Cluster cluster, ArchiveView view) {
        GroupView last = Collections.min(
                view.groups(), Comparator.comparing(group -> group.log().settled()));
        String log = "%s is settled to %.1f s ago and read to %.1f s ago"
                .formatted(
                        last.group().name(),
                        age(last.log().settled()),
                        age(last.log().readThrough()));
        try {
            Server primary = cluster.shards().stream()
                    .filter(shard -> shard.name().equals(last.group().shard()))
                    .map(cluster::primaryOf)
                    .findAny()
                    .orElseGet(() -> ConfigPrimary.of(cluster).server());
            String holder = cluster.control()
                    .leases()
                    .get(Lease.LOG, last.group())
                    .orElseThrow()
                    .value()
                    .claimed()
                    .host();
            return log
                    + "; its majority is %.1f s behind, and the holder's member %.1f s"
                            .formatted(
                                    majorityAge(primary),
                                    majorityAge(cluster.connector().direct(holder)));
        } catch (MongoException e) {
            return log + "; a member does not answer";
        }
    }

    private double majorityAge(Server member) {
        return age(MajorityPoint.of(member, Connector.REPLY_TIMEOUT).time());
    }

    private double age(ClusterTime time) {
        return Duration.between(time.instant(), clock.now()).toMillis() / 1e3;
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
