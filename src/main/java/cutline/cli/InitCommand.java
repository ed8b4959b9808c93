package cutline.cli;

import com.google.common.base.Ascii;
import cutline.archive.Archive;
import cutline.backup.BackupRequest;
import cutline.base.Refused;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Output;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Schedule;
import cutline.control.Settings;
import cutline.mongo.Cluster;
import cutline.mongo.Release;
import cutline.monitor.Topology;
import cutline.owner.StoreOwnership;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.StoreCheck;
import cutline.store.Stores;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = {"Check a store and save the cluster's settings.", "Run again, it changes only what you name."},
        footer = {
            "%nExamples:",
            "  cutline init --store s3://backups/prod",
            "  cutline init --store s3://backups/prod --endpoint http://minio:9000",
            "  cutline init --schedule '*/30 * * * *' --retain 14d"
        })
final class InitCommand implements Runnable {
    private static final Duration USUAL_RETENTION = Duration.ofDays(7);
    private static final Duration LONGEST_RETENTION = Duration.ofDays(3650);

    @Option(names = "--store", paramLabel = "s3://BUCKET/PREFIX", description = "Where the backups go.")
    @Nullable
    String url;

    @Option(names = "--endpoint", paramLabel = "URL", description = StoreOption.ENDPOINT_HELP)
    @Nullable
    String endpoint;

    @Option(
            names = "--schedule",
            paramLabel = "CRON|off",
            description = "When to back up, in UTC. Default: hourly, starting now.")
    @Nullable
    String schedule;

    @Option(names = "--retain", paramLabel = "SPAN", description = "How far back a restore can go. Default: 7d.")
    @Nullable
    Duration retain;

    @Option(
            names = "--take-over",
            description = "Confirm that this cluster, perhaps on other hosts, is the store's own and not a copy of it.")
    boolean takeOver;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        checkOptions();
        try (Cluster connected = cluster.connect()) {
            Release version = Release.of(connected.config());
            if (!version.isTested()) {
                throw new Refused("MongoDB " + version
                        + " may scan or log in ways that this release of Cutline would misread. " + Release.ADVICE);
            }
            Settings saved = Failovers.outlast(() -> save(connected));
            output.result(
                    StatusJson.settings(saved),
                    "Saved: " + StatusScreen.describe(saved) + "\n" + begin(connected.control(), saved));
        }
    }

    private void checkOptions() {
        if (url != null) {
            StoreOption.parse(url, endpoint);
        }
        if (schedule != null) {
            cron(schedule);
        }
        if (retain != null && retain.compareTo(LONGEST_RETENTION) > 0) {
            throw new WrongUsage("--retain may be at most " + LONGEST_RETENTION.toDays() + "d");
        }
    }

    private Settings save(Cluster connected) {
        Control control = connected.control();
        while (true) {
            Optional<Row<Settings>> current = control.settings().get(Rows.ONLY);
            StoreAddress store = store(current.map(row -> row.value().store()));
            current.ifPresent(row -> checkMove(control, row.value().store(), store));
            claim(connected, store);
            current.map(row -> row.value().store())
                    .filter(old -> !isSameFolder(old, store))
                    .ifPresent(
                            old -> output.note("Leaving " + old.describe() + " as it is; --from can still read it."));
            Settings defaults = new Settings(store, Schedule.HOURLY, USUAL_RETENTION, false, null);
            Settings wanted = changed(current.map(Row::value).orElse(defaults), store);
            Optional<Row<Settings>> written = control.settings().writeOver(current, Rows.ONLY, wanted);
            if (written.isPresent()) {
                control.bulletin().ring("settings");
                return written.get().value();
            }
        }
    }

    private StoreAddress store(Optional<StoreAddress> current) {
        String wanted = Optional.ofNullable(url)
                .or(() -> current.map(StoreAddress::toString))
                .orElseThrow(() -> new WrongUsage("this cluster has no store yet; give --store s3://BUCKET/PREFIX"));
        StoreAddress parsed = StoreOption.parse(wanted, endpoint);
        return current.filter(same -> endpoint == null && isSameFolder(same, parsed))
                .orElse(parsed);
    }

    /** Another endpoint alone is taken to be the same store at a new address. */
    private static boolean isSameFolder(StoreAddress one, StoreAddress other) {
        return one.bucket().equals(other.bucket()) && one.prefix().equals(other.prefix());
    }

    private static void checkMove(Control control, StoreAddress from, StoreAddress to) {
        if (isSameFolder(from, to)) {
            return;
        }
        control.operations().running().ifPresent(operation -> {
            throw new Refused("the store cannot change while " + operation.describe() + " is running");
        });
    }

    /** Marks the store as this cluster's, or is refused because it is another's. */
    private void claim(Cluster connected, StoreAddress address) {
        try (ObjectStore store = Stores.open(address)) {
            StoreCheck.requireConditionalWrites(store);
            Archive archive = new Archive(store);
            archive.ledger().register(Topology.leadingGroup(connected));
            StoreOwnership ownership = new StoreOwnership(connected, address, archive);
            if (takeOver) {
                ownership.takeOver();
            } else {
                ownership.require();
            }
        }
    }

    /** A new schedule counts from now, so that it owes no backup for the past. */
    private Settings changed(Settings old, StoreAddress store) {
        String cron = schedule == null ? old.schedule() : cron(schedule);
        return new Settings(
                store,
                cron,
                Objects.requireNonNullElse(retain, old.retain()),
                old.keepLog() && isSameFolder(old.store(), store),
                Objects.equals(cron, old.schedule()) ? old.lastTick() : null);
    }

    private static @Nullable String cron(String typed) {
        try {
            return Ascii.equalsIgnoreCase(typed.strip(), "off") ? null : new Schedule(typed).toString();
        } catch (IllegalArgumentException wrong) {
            throw new WrongUsage(String.valueOf(wrong.getMessage()));
        }
    }

    /** Unless a schedule was named, the first backup does not wait for the first tick. */
    private String begin(Control control, Settings saved) {
        if (saved.schedule() == null) {
            return "No backups are scheduled; 'cutline backup' takes one.";
        }
        if (schedule != null || saved.keepLog()) {
            return "The next backup starts at "
                    + new Schedule(saved.schedule()).firstAfter(Instant.now()).orElseThrow() + ".";
        }
        try {
            String id = BackupCommand.start(control, new BackupRequest(false, 0));
            return "Started the first backup. Follow it with: cutline wait " + id;
        } catch (Refused busy) {
            return "The first backup has to wait: " + busy.getMessage();
        }
    }
}
