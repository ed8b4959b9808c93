package cutline.cli;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.KeepPolicy;
import cutline.backup.BackupRequest;
import cutline.base.Refused;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Output;
import cutline.control.AgentInfo;
import cutline.control.BackupRules;
import cutline.control.Control;
import cutline.control.Goals;
import cutline.control.KeptLocks;
import cutline.control.LiveAgents;
import cutline.control.MoveLock;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Schedule;
import cutline.control.Settings;
import cutline.mongo.Access;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.mongo.Release;
import cutline.monitor.Topology;
import cutline.owner.FolderProof;
import cutline.owner.SameStore;
import cutline.owner.StoreMove;
import cutline.owner.StoreOwnership;
import cutline.restore.fence.Hosts;
import cutline.store.KeyFile;
import cutline.store.Nesting;
import cutline.store.ObjectLocks;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.StoreCheck;
import cutline.store.Stores;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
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
            "  cutline init --store file:///mnt/backups/prod",
            "  cutline init --schedule '*/30 * * * *' --retain 14d",
            "  cutline init --keep-daily 30d --keep-weekly 3mo --keep-monthly 7y",
            "  cutline init --full-schedule 'sun 02:00' --max-rate 50MB --prefer-tag use=backup",
            "  cutline init --exclude shop.sessions --exclude scratch"
        })
final class InitCommand implements Runnable {
    private static final Duration USUAL_RETENTION = Duration.ofDays(7);
    private static final Duration LONGEST_RETENTION = Duration.ofDays(3660);
    private static final String LOCKS_LAST =
            "Each kept backup will be locked in the bucket until it expires. Nothing can shorten"
                    + " that or free its space sooner: not 'delete', not 'forget', and not a shorter --keep-*.";

    @Option(names = "--store", paramLabel = "URL", description = "Where the backups go: " + StoreOption.URL_HELP)
    @Nullable
    String url;

    @Option(
            names = "--endpoint",
            paramLabel = "URL",
            description = StoreOption.ENDPOINT_HELP + " Default: the saved one; '" + StoreAddress.AMAZON
                    + "' goes back to Amazon.")
    @Nullable
    String endpoint;

    @Option(
            names = "--schedule",
            paramLabel = "CRON|off",
            description = "When to back up, in UTC. Default: hourly, starting now.")
    @Nullable
    String schedule;

    @Option(
            names = "--retain",
            paramLabel = "SPAN",
            description = "How far back a restore can go, like 36h, 7d, 3mo or 1y. Default: 7d.")
    @Nullable
    Duration retain;

    @Option(
            names = "--take-over",
            description =
                    "Confirm that this cluster, perhaps on old disks or other hosts, is the store's own and not a copy of it.")
    boolean takeOver;

    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask before shortening --retain or --keep-*, or locking.")
    boolean yes;

    @Option(
            names = "--protect",
            paramLabel = "NAME|off",
            description = "Refuse a whole restore that does not give this name with --confirm.")
    @Nullable
    String protect;

    @Mixin
    Protection protection;

    @Mixin
    KeepOptions keep;

    @Mixin
    FullCopyOptions copies;

    @Mixin
    ExcludeOptions exclusions;

    @Mixin
    GoalOptions goals;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    /** @param startsAgain whether the cluster has been backed up, and the store holds nothing of that
     * @param includesMore whether the store lacks something that is no longer excluded
     */
    private record Saved(SavedSettings all, boolean startsAgain, boolean includesMore) {}

    @Override
    public void run() {
        checkOptions();
        try (Cluster connected = cluster.connect()) {
            Release version = Release.of(connected.config());
            if (!version.isTested()) {
                throw new Refused("MongoDB " + version
                        + " may scan or log in ways that this release of Cutline would misread. " + Release.ADVICE);
            }
            Saved saved = Failovers.outlast(() -> save(connected));
            output.result(
                    saved.all().json(),
                    "Saved: " + saved.all().describe("\n") + "\nThe store is "
                            + (KeyFile.fromEnvironment().isPresent() ? "" : "not ") + "encrypted.\n"
                            + begin(connected, saved));
        }
    }

    private void checkOptions() {
        exclusions.validate();
        goals.applyTo(Goals.NONE);
        keep.applyTo(KeepPolicy.NONE);
        copies.applyTo(BackupRules.NONE, Instant.EPOCH);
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

    private Saved save(Cluster connected) {
        Control control = connected.control();
        LiveAgents agents = LiveAgents.of(control);
        agents.requireUpgraded();
        requireKeyIfAgentsHaveOne(agents);
        try (MoveLock lock = new MoveLock(control)) {
            StoreMove.Tables tables =
                    new StoreMove.Tables(control, connected.erasures(), connected.storeApproval(), lock);
            while (true) {
                Optional<Row<Settings>> current = control.settings().get(Rows.ONLY);
                StoreAddress store =
                        choose(connected, current.map(row -> row.value().store()), lock);
                try (ObjectStore opened = Stores.open(store)) {
                    Optional<Saved> saved = trySave(connected, tables, current, store, new Archive(opened));
                    if (saved.isPresent()) {
                        return saved.get();
                    }
                }
            }
        }
    }

    /** Refuses what it can before the store is touched. */
    private StoreAddress choose(Cluster connected, Optional<StoreAddress> old, MoveLock lock) {
        StoreAddress store = store(old);
        boolean isNew = !old.equals(Optional.of(store));
        if (old.filter(saved -> !saved.isSameFolder(store)).isPresent()) {
            lock.requireIdle();
        }
        if (isNew) {
            requireRightToChooseStore(connected);
            old.ifPresent(saved -> Nesting.requireNoClash(store, saved));
            Stores.requireUnredirected(store);
        }
        // A folder that has been copied to, and is empty now, is not mounted.
        if (isNew ? connected.control().copies().get(store.describe()).isEmpty() : takeOver) {
            Stores.create(store);
        }
        if (namesEndpoint() && url == null) {
            connected.storeApproval().requireFolderOf(store);
        }
        return store;
    }

    private Optional<Saved> trySave(
            Cluster connected,
            StoreMove.Tables tables,
            Optional<Row<Settings>> current,
            StoreAddress store,
            Archive archive) {
        Control control = connected.control();
        Optional<Settings> old = current.map(Row::value);
        boolean isNew = !old.map(Settings::store).equals(Optional.of(store));
        StoreCheck.requireConditionalWrites(archive.store());
        if (!isNew && !takeOver) {
            new SameStore(control, store, archive.store()).requireAfresh();
        }
        StoreMove move = new StoreMove(tables, current, store, archive, Topology.leadingGroup(connected));

        Instant now = current.map(Row::readAt).orElseGet(Instant::now).truncatedTo(ChronoUnit.SECONDS);
        ArchiveView history = archive.view();
        boolean isEmpty = history.ledger().backups().isEmpty()
                && history.ledger().undecided().isEmpty();
        BackupRules rules = changed(connected, move.latestRules(history.kept()), now);
        Settings settings =
                changed(old, store, move.stays(), history.ledger().lastDone().isPresent());
        RetentionChange retention = RetentionChange.of(
                history, old, move.stays(), Objects.requireNonNullElse(retain, settings.agreedRetention()), now);
        KeepChange keeping = new KeepChange(history.kept(), !isEmpty, rules.keep(), now);
        Goals wantedGoals = goals.applyTo(move.oldGoals());
        boolean beginsToLock =
                wantedGoals.locksKept() && (isNew || !move.oldGoals().locksKept());
        if (beginsToLock) {
            try (ObjectLocks locks = Stores.locks(store)) {
                locks.requireWorking();
            }
            LiveAgents.of(control).requireSupport(KeptLocks.FEATURE);
        }
        confirm(retention, keeping, beginsToLock ? LOCKS_LAST : "");

        StoreMove.Wanted wanted = new StoreMove.Wanted(
                retention.applyTo(settings), rules, exclusions.areGiven(), wantedGoals, keeping::applyTo, now);
        Runnable claim = () -> {
            claim(new StoreOwnership(connected, store, archive));
            if (isNew || takeOver) {
                new FolderProof(control, store, archive.store()).begin();
            }
        };
        return move.commit(wanted, claim, url != null || namesEndpoint()).map(kept -> {
            SavedSettings saved = new SavedSettings(wanted.goals(), wanted.settings(), rules, kept);
            old.filter(_ -> !move.stays())
                    .ifPresent(left -> output.note("Leaving " + left.store().describe()
                            + " as it is; --from can still read it, with its own key file if it has one."));
            announce(
                    connected,
                    old.map(before -> new SavedSettings(move.oldGoals(), before, move.oldRules(), history.kept())),
                    saved);
            return new Saved(
                    saved,
                    isEmpty
                            && old.filter(Settings::keepLog).isPresent()
                            && (isNew || control.operations().running().isEmpty()),
                    !isEmpty && !rules.excluded().containsAll(move.oldRules().excluded()));
        });
    }

    private BackupRules changed(Cluster connected, BackupRules latest, Instant now) {
        return protection
                .applyTo(copies.applyTo(latest, now), protect)
                .storing(keep.applyTo(latest.keep()), excluded(connected, latest.excluded()));
    }

    private boolean namesEndpoint() {
        return endpoint != null && !endpoint.isBlank();
    }

    private List<String> excluded(Cluster connected, List<String> before) {
        Supplier<Set<String>> live = Suppliers.memoize(() ->
                TypedName.namesIn(new Hosts(connected, connected.connector().hosts(), () -> {})));
        List<String> wanted = exclusions.applyTo(before, live);
        exclusions.warnings(before, wanted, live).forEach(output::note);
        if (!wanted.equals(before)) {
            // A restore has fixed what it leaves alone, and a rewind reads the log of its own writes.
            connected
                    .control()
                    .operations()
                    .running()
                    .filter(running -> running.kind() != Operation.Kind.BACKUP)
                    .ifPresent(running -> {
                        throw new Refused("what is excluded cannot change while " + running.describe() + " is running");
                    });
        }
        return wanted;
    }

    private void announce(Cluster connected, Optional<SavedSettings> old, SavedSettings saved) {
        String before = old.map(settings -> " (before: " + settings.describe("; ") + ")")
                .orElse("");
        connected
                .control()
                .cappedTables()
                .audit("settings", User.on(connected), "saved " + saved.describe("; ") + before, null);
        connected.control().cappedTables().ring("settings");
    }

    /** The first write decides for good whether a store is encrypted, so this comes before it. */
    private static void requireKeyIfAgentsHaveOne(LiveAgents agents) {
        Optional<AgentInfo> withKey = agents.all().stream()
                .filter(agent -> agent.supports(AgentInfo.ENCRYPTION))
                .findFirst();
        if (withKey.isPresent() && KeyFile.fromEnvironment().isEmpty()) {
            throw new Refused(
                    "the agent beside " + withKey.get().host() + " has a key file and this command has none. Set "
                            + KeyFile.VARIABLE + " here too, or a new store would not be encrypted");
        }
    }

    static void requireRightToChooseStore(Cluster connected) {
        if (!Access.BACKUP.isHeldOn(connected.config())) {
            throw new Refused(
                    "whoever chooses the store can read every document there, so that takes a login with the role "
                            + Access.BACKUP.role() + ", such as the agents'");
        }
    }

    /** What is not named stays, the endpoint too: a forgotten one must not send data and credentials to Amazon. */
    private StoreAddress store(Optional<StoreAddress> current) {
        String wanted = Optional.ofNullable(url)
                .or(() -> current.map(StoreAddress::toString))
                .orElseThrow(() -> new WrongUsage("this cluster has no store yet; give --store s3://BUCKET/PREFIX"));
        if (!namesEndpoint()) {
            return StoreOption.parse(
                    wanted, current.map(saved -> saved.endpointFor(wanted)).orElse(null));
        }
        return StoreOption.parse(wanted, endpoint);
    }

    /** Marks the store as this cluster's, or is refused because it is another's. */
    private void claim(StoreOwnership ownership) {
        if (takeOver) {
            ownership.takeOver();
        } else {
            ownership.require();
        }
    }

    /** A new schedule counts from now, so that it owes no backup for the past. In a copy of the store, the log goes on at once. */
    private Settings changed(Optional<Settings> saved, StoreAddress store, boolean stays, boolean hasBackup) {
        Settings old = saved.orElse(new Settings(store, Schedule.HOURLY, USUAL_RETENTION, false, null));
        String cron = schedule == null ? old.schedule() : cron(schedule);
        return new Settings(
                store,
                cron,
                old.retain(),
                (saved.isPresent() && hasBackup) || (old.keepLog() && stays),
                Objects.equals(cron, old.schedule()) ? old.lastTick() : null,
                old.shortening());
    }

    private void confirm(RetentionChange retention, KeepChange keeping, String locking) {
        String plan = ((retention.needsConsent() ? retention.plan() + "\n" : "")
                        + (keeping.needsConsent() ? keeping.plan() + "\n" : "")
                        + locking)
                .strip();
        if (!plan.isEmpty() && yes) {
            output.note(plan);
        } else if (!plan.isEmpty()) {
            Consent.require(output, plan);
            // The settings may have to be read and written again.
            yes = true;
        }
    }

    /** Null for {@code off}. */
    static @Nullable String cron(String typed) {
        try {
            return Ascii.equalsIgnoreCase(typed.strip(), "off") ? null : new Schedule(typed).toString();
        } catch (IllegalArgumentException wrong) {
            throw new WrongUsage(String.valueOf(wrong.getMessage()));
        }
    }

    /** Unless a schedule was named, the first backup does not wait for the first tick. */
    private String begin(Cluster connected, Saved result) {
        Settings saved = result.all().settings();
        if (result.startsAgain()) {
            output.note(saved.store().describe()
                    + " holds no backups, so history starts again: nothing from before now can be restored from it.");
        }
        if (result.startsAgain() && schedule == null) {
            return startBackup(connected, result.all().rules(), "first backup");
        }
        if (result.includesMore()) {
            return startBackup(connected, result.all().rules(), "backup that copies what was excluded");
        }
        if (saved.schedule() == null) {
            return (result.all().rules().fullCopy() == null
                            ? "No backups are scheduled"
                            : "Only the full copies are scheduled")
                    + "; 'cutline backup' takes one.";
        }
        if (schedule != null || saved.keepLog()) {
            return "The next backup starts at "
                    + new Schedule(saved.schedule()).firstAfter(Instant.now()).orElseThrow() + ".";
        }
        return startBackup(connected, result.all().rules(), "first backup");
    }

    private static String startBackup(Cluster connected, BackupRules rules, String which) {
        try {
            String id = BackupCommand.start(connected, new BackupRequest(false, rules.bytesPerSecond()));
            return "Started the " + which + ". Follow it with: cutline wait " + id;
        } catch (Refused busy) {
            return "The " + which + " has to wait: " + busy.getMessage();
        }
    }
}
