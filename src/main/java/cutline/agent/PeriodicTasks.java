package cutline.agent;

import com.google.common.collect.Comparators;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.backup.AbandonedBackups;
import cutline.backup.LeaderWatch;
import cutline.backup.Reimage;
import cutline.backup.Ticks;
import cutline.base.Units;
import cutline.compaction.SecondFold;
import cutline.control.ClusterErasures;
import cutline.control.ControlSnapshot;
import cutline.control.Lease;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.StoreApproval;
import cutline.inspect.Ancestry;
import cutline.inspect.LiveIds;
import cutline.inspect.RenameRecorder;
import cutline.job.AgentContext;
import cutline.job.ErrandRunner;
import cutline.job.Measuring;
import cutline.job.YieldingStore;
import cutline.log.Joining;
import cutline.mongo.Cluster;
import cutline.mongo.NoOp;
import cutline.mongo.Shard;
import cutline.owner.Decisions;
import cutline.owner.DoneBackups;
import cutline.owner.MongoLeadingGroup;
import cutline.owner.SigningKeys;
import cutline.owner.StoreIds;
import cutline.owner.StoredRetention;
import cutline.owner.StoredSettings;
import cutline.owner.UnprovenCopies;
import cutline.rebuild.RebuildRows;
import cutline.restore.Restores;
import cutline.restore.fence.Hosts;
import cutline.restore.fence.SilentConfigMembers;
import cutline.restore.files.LateMemberWatch;
import cutline.restore.files.MembersWithoutFiles;
import cutline.restore.files.member.ShareAt;
import cutline.restore.route.DeferredBuilds;
import cutline.restore.verify.SharedSums;
import cutline.standby.Standbys;
import cutline.store.StoreAddress;
import cutline.undo.FrozenHolderWatch;
import cutline.undo.PlanShare;
import cutline.undo.Undos;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The periodic work that needs no lease, because any number of agents may do it at once. */
final class PeriodicTasks implements AutoCloseable {
    /** Enough that the tasks which wait for a dead store leave threads for the heartbeat and the write block. */
    private static final int THREADS = 8;

    private static final Duration OFTEN = Duration.ofMillis(500);
    private static final Duration SOMETIMES = Duration.ofSeconds(5);
    private static final Duration RARELY = Duration.ofHours(1);

    private final AgentContext context;
    private final RecurringFailures failures;
    private final JobScheduler jobScheduler;
    private final StateFolder state;
    private final ShareAt shareAt;
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            THREADS, Thread.ofPlatform().daemon().name("task-", 0).factory());
    private @Nullable StoreAddress remembered;

    PeriodicTasks(
            AgentContext context,
            RecurringFailures failures,
            JobScheduler jobScheduler,
            StateFolder state,
            ShareAt shareAt) {
        this.shareAt = shareAt;
        this.context = context;
        this.failures = failures;
        this.jobScheduler = jobScheduler;
        this.state = state;
    }

    void start(ControlReader reader, ShardMembership shardMembership, Readiness readiness, Heartbeat heartbeat) {
        Reimage reimage = new Reimage(context.group(), context.control(), context.clock());
        every(OFTEN, "send its heartbeat", () -> {
            if (!shardMembership.isDisplaced()) {
                heartbeat.sendIfDue();
            }
        });
        every(OFTEN, "check itself", readiness::proveIfDue);
        every(OFTEN, "look up its shard", shardMembership::checkIfDue);
        every(OFTEN, "use its state folder", this::rememberStore);
        every(OFTEN, "end the transactions of a frozen undo", new FrozenHolderWatch(context)::look);
        every(SOMETIMES, "watch the running backup", new MajorityProbe(context, reader, state)::look);
        every(SOMETIMES, "delete ended leases", this::deleteEndedLeases);
        Restores restores = new Restores(context.cluster(), context.archives(), context.clock());
        ErrandRunner errands = errandRunner();
        every(
                OFTEN,
                "read for a command",
                () -> errands.look(context.controlSnapshot().get().hasErrands()));
        MachineProbes probes = new MachineProbes(
                context,
                () -> state.member(context.member().address()).map(member -> Path.of(member.dataFolder())),
                shareAt);
        every(OFTEN, "measure its machine", probes::look);
        LateMemberWatch lateMembers = new LateMemberWatch(context.control(), context.group(), restores::unpin);
        every(
                SOMETIMES,
                "watch the members that a restore went on without",
                () -> watchLateMembers(lateMembers, restores));
        every(OFTEN.multipliedBy(2), "take members that lack their files out of service", this::withdrawLateMembers);
        every(SOMETIMES, "start a new image", () -> reimage(reimage));
        SecondFold secondFold = new SecondFold(
                context.control(),
                context.group(),
                context::archive,
                context.clock(),
                Thread.ofPlatform().daemon().name("second-fold")::start);
        every(SOMETIMES.multipliedBy(3), "check what a restore by files built", secondFold::look);
        RenameRecorder renames = new RenameRecorder(context.control(), context.group());
        beforeLogExpires(RARELY, "record renames for the kept backups", renames::catchUp);
        if (context.group().role() == Group.Role.CONFIG) {
            every(
                    SOMETIMES,
                    "see whether its group can elect a primary",
                    () -> new SilentConfigMembers(context.cluster()).endMaintenanceWithoutPrimary(context.member()));
        }
        if (!context.group().leads()) {
            every(
                    SOMETIMES.multipliedBy(4),
                    "compare the store's full copies with the cluster's",
                    () -> asLogHolder(archive -> new UnprovenCopies(context.control(), archive)
                            .reconcile(context.group(), context.clock().now())));
            every(
                    SOMETIMES.multipliedBy(3),
                    "see whether its shard has joined again",
                    () -> noticeRejoining(shardMembership));
        } else {
            Ticks ticks = new Ticks(context.control(), context.member().host());
            every(OFTEN, "start scheduled backups", () -> tick(ticks));
            LeaderWatch leaderWatch = new LeaderWatch(context.control(), context.clock());
            every(SOMETIMES, "watch the running backup's leader", () -> watchLeader(leaderWatch, reader));
            every(SOMETIMES, "tell the store of abandoned backups", this::settleAbandonedBackups);
            StoreApproval approval = context.cluster().storeApproval();
            every(SOMETIMES, "record which store is approved", () -> {
                approval.beginWith(this::savedStore);
                context.controlSnapshot().get().store().ifPresent(approval::settleOn);
            });
            every(SOMETIMES, "void old requests for the lock", context.control().operations()::voidOldRequests);
            every(SOMETIMES, "shorten the retention", this::shortenRetentionIfDue);
            every(
                    SOMETIMES.multipliedBy(4),
                    "note the retention in the store",
                    () -> asLogHolder(archive -> new StoredRetention(context.control(), archive)
                            .note(new MongoLeadingGroup(context.cluster().config()))));
            every(
                    SOMETIMES.multipliedBy(20),
                    "note the settings in the store",
                    () -> asLogHolder(archive -> new StoredSettings(archive).note(context.control())));
            every(
                    SOMETIMES.multipliedBy(4),
                    "note the signing keys in the store",
                    () -> asLogHolder(archive -> new SigningKeys(archive).note(context.cluster())));
            every(SOMETIMES.multipliedBy(4), "note the store's id", this::noteStoreId);
            beforeLogExpires(
                    Duration.ofDays(1),
                    "store the renames beside the kept backups",
                    archive -> Ancestry.of(context.control()).storeIn(archive));
            every(SOMETIMES.multipliedBy(4), "look for backups that the store lacks", this::compareBackups);
            ClusterErasures erasures = context.cluster().erasures();
            every(
                    OFTEN.multipliedBy(2),
                    "answer 'cutline forget'",
                    () -> asLogHolder(archive -> {
                        erasures.answerRequests(archive);
                        new LiveIds(context.cluster(), archive.store()).answerQuestions();
                    }));
            every(
                    OFTEN.multipliedBy(6),
                    "hand a command the key for documents' ids",
                    () -> context.cluster().sealingKeys().answerRequests(this::asLogHolder));
            every(OFTEN, "copy earlier erasures to the cluster", () -> asLogHolder(erasures::adoptOnce));
            every(
                    SOMETIMES.multipliedBy(4),
                    "compare the store's records with the cluster's",
                    () -> asLogHolder(archive -> {
                        new Decisions(context.control(), erasures)
                                .join(
                                        archive,
                                        List.of(context.group()),
                                        context.clock().now());
                        erasures.expireWith(archive);
                    }));
            every(
                    RARELY,
                    "forget the erasures that no store needs",
                    () -> asLogHolder(archive -> erasures.expireWith(archive, context::archive)));
            every(SOMETIMES, "tidy up after a restore", restores::repair);
            every(SOMETIMES, "watch a standby's write block", new Standbys(context.cluster())::repair);
            every(SOMETIMES.multipliedBy(4), "forget pauses of TTL expiry", restores::tidyExpiryPauses);
            DeferredBuilds builds = new DeferredBuilds(context.control());
            every(
                    SOMETIMES,
                    "build the indexes that a restore deferred",
                    () -> builds.advanceUnlessRestoring(() -> new Hosts(context.cluster(), List.of(), () -> {})));
            later(
                    // Out of step with any schedule of backups, as nothing is measured during one.
                    Duration.ofMinutes(17),
                    "have the members' hardware measured",
                    () -> asLogHolder(this::refreshMeasurements));
            every(RARELY, "free what restores kept", restores::unpinEnded);
            every(RARELY, "forget old router proofs", context.cluster()::forgetOldProofs);
            every(
                    OFTEN,
                    "end a frozen undo's transactions on the shards",
                    new FrozenHolderWatch(context)::lookAtEveryShard);
            every(
                    RARELY,
                    "forget old undos",
                    () -> Undos.forgetOld(context.control(), context.cluster().sealing()));
            every(RARELY, "forget old rebuilds", () -> RebuildRows.forgetOld(context.control()));
            every(RARELY, "forget old results", context.control().operations()::forgetOldResults);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private ErrandRunner errandRunner() {
        Cluster cluster = context.cluster();
        return new ErrandRunner(
                context.control(),
                context.group(),
                context.member().host(),
                cluster::sealing,
                Map.ofEntries(
                        PlanShare.KIND.doneBy((question, advanced) -> PlanShare.byAgent(context, question, advanced)),
                        SharedSums.KIND.doneBy(
                                (question, advanced) -> Restores.forOne(cluster, context.archives(), context.clock())
                                        .comparison(question.request())
                                        .sums()
                                        .answer(question, advanced))));
    }

    private void watchLateMembers(LateMemberWatch watch, Restores restores) {
        if (context.controlSnapshot().get().hasLateMembers()) {
            watch.look(context.place().primary());
            watch.pinAfterMove(restores::pin);
            if (context.group().leads()) {
                watch.lookAtOthers(
                        context.cluster().shards().stream().map(Shard::name).toList(),
                        NoOp.write(context.place().primary()));
            }
        }
    }

    private void withdrawLateMembers() {
        if (context.controlSnapshot().get().hasLateMembers()) {
            new MembersWithoutFiles(
                            context.control(),
                            context.cluster().connector(),
                            context.group(),
                            context.place().primary())
                    .withdrawLate();
        }
    }

    private void rememberStore() {
        context.controlSnapshot()
                .get()
                .store()
                .filter(store -> !store.equals(remembered))
                .ifPresent(store -> {
                    state.remember(context.group(), store);
                    remembered = store;
                });
    }

    private Optional<StoreAddress> savedStore() {
        return context.control().settings().value(Rows.ONLY).map(Settings::store);
    }

    private void refreshMeasurements(Archive own) {
        savedStore()
                .ifPresent(store -> new Measuring(context.control(), context.clock())
                        .refresh(store, own.contents().largestGroupBytes()));
    }

    private void shortenRetentionIfDue() {
        Row<Settings> row = context.controlSnapshot().get().settings();
        if (row == null) {
            return;
        }
        Settings due = row.value().asOf(row.readAt());
        if (!due.equals(row.value())
                && context.control().settings().replace(row, due).isPresent()) {
            context.control()
                    .cappedTables()
                    .audit(
                            "settings",
                            context.member().host(),
                            "history is now kept for " + Units.span(due.retain()),
                            null);
        }
    }

    /** As the log's holder, four times within the retention and at least once in {@code longest}. */
    private void beforeLogExpires(Duration longest, String what, Consumer<Archive> task) {
        AtomicReference<@Nullable Duration> doneAt = new AtomicReference<>();
        every(SOMETIMES, what, () -> {
            Row<Settings> settings = context.controlSnapshot().get().settings();
            Duration last = doneAt.get();
            if (settings != null
                    && (last == null
                            || context.clock()
                                            .since(last)
                                            .compareTo(Comparators.min(
                                                    settings.value()
                                                            .agreedRetention()
                                                            .dividedBy(4),
                                                    longest))
                                    > 0)) {
                asLogHolder(archive -> {
                    task.accept(archive);
                    doneAt.set(context.clock().uptime());
                });
            }
        });
    }

    private void tick(Ticks ticks) {
        ControlSnapshot controlSnapshot = context.controlSnapshot().get();
        controlSnapshot.store().ifPresent(store -> ticks.startIfDue(controlSnapshot, context.archive(store)));
    }

    private static void watchLeader(LeaderWatch watch, ControlReader reader) {
        watch.look(reader.isInContact() ? reader.controlSnapshot() : ControlSnapshot.EMPTY);
    }

    /** Holding the log shows that the store is this cluster's, and that it is back. */
    private void settleAbandonedBackups() {
        if (jobScheduler.holds(Lease.LOG)) {
            new AbandonedBackups(context.control()).settle(context::archive);
        }
    }

    /** A store has none if an earlier release began it, or it was emptied. */
    private void noteStoreId() {
        if (jobScheduler.holds(Lease.LOG)) {
            context.controlSnapshot()
                    .get()
                    .store()
                    .ifPresent(store -> new StoreIds(context.control())
                            .note(store, context.archive(store).store()));
        }
    }

    private void compareBackups() {
        if (jobScheduler.holds(Lease.LOG) && !isStoreNeededByRestore()) {
            context.controlSnapshot().get().store().ifPresent(store -> {
                DoneBackups done = new DoneBackups(context.control(), store, context.archive(store));
                done.giveBack();
                done.compare();
            });
        }
    }

    private void noticeRejoining(ShardMembership shardMembership) {
        Optional<StoreAddress> store = context.controlSnapshot().get().store();
        if (store.isPresent()
                && jobScheduler.holds(Lease.LOG)
                && !isStoreNeededByRestore()
                && Joining.outdatesEpochOf(context.group(), context.archive(store.get()))) {
            shardMembership.noteRemoval();
        }
    }

    private void reimage(Reimage reimage) {
        ControlSnapshot controlSnapshot = context.controlSnapshot().get();
        if (controlSnapshot.operation() == null && jobScheduler.holds(Lease.LOG)) {
            controlSnapshot.store().map(context::archive).ifPresent(reimage::startIfNeeded);
        }
    }

    private boolean isStoreNeededByRestore() {
        ControlSnapshot controlSnapshot = context.controlSnapshot().get();
        return controlSnapshot
                .store()
                .filter(store ->
                        YieldingStore.isNeededByRestore(context.archive(store).store(), controlSnapshot))
                .isPresent();
    }

    private void asLogHolder(Consumer<Archive> task) {
        if (jobScheduler.holds(Lease.LOG)) {
            context.controlSnapshot().get().store().map(context::archive).ifPresent(task);
        }
    }

    private void deleteEndedLeases() {
        ControlSnapshot controlSnapshot = context.controlSnapshot().get();
        String running = controlSnapshot.operation() == null
                ? ""
                : controlSnapshot.operation().id();
        controlSnapshot.leases().stream()
                .filter(row -> !row.value().isStanding() && !row.value().job().equals(running))
                .filter(row -> row.age().compareTo(SOMETIMES) > 0)
                .forEach(context.control().leases()::delete);
    }

    /** For one that has just been done. */
    void later(Duration period, String name, Runnable task) {
        schedule(period, period, name, task);
    }

    void often(String name, Runnable task) {
        every(OFTEN, name, task);
    }

    /** {@code task} completes the words "cannot ...". */
    private void every(Duration period, String name, Runnable task) {
        schedule(Duration.ZERO, period, name, task);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task catches its own errors.
    private void schedule(Duration delay, Duration period, String name, Runnable task) {
        Runnable once = () -> {
            Duration next = failures.attempt(name, task) ? period : Comparators.min(period, SOMETIMES);
            schedule(next, period, name, task);
        };
        timer.schedule(once, delay.toMillis(), TimeUnit.MILLISECONDS);
    }
}
