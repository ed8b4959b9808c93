package cutline.monitor;

import com.google.common.base.Ascii;
import cutline.agent.Agent;
import cutline.agent.AgentState;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.control.AgentInfo;
import cutline.control.BuildCheck;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.Operation;
import cutline.control.Schedule;
import cutline.control.Settings;
import cutline.explain.WorkRecorder;
import cutline.mongo.OplogSize;
import cutline.monitor.MetricSources.Answers;
import cutline.monitor.MetricSources.Stored;
import cutline.monitor.MetricSources.WholeCluster;
import cutline.selfcheck.CheckProgress;
import cutline.standby.StandbyStatus;
import cutline.store.StoreTraffic;
import cutline.store.Stores;
import cutline.work.Cause;
import cutline.work.Moved;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * One agent's Prometheus metrics. They cover its own group and come from its member and the store, so they work while the
 * config group is down. Only that group's own agents add what concerns the whole cluster.
 */
public final class Metrics {
    private final MetricSnapshots.Builder gauges = MetricSnapshots.builder();
    private final Labels labels;

    private Metrics(Labels labels) {
        this.labels = labels;
    }

    /** Empty while the agent could take work, or takes none only because of its member's settings. */
    public static Optional<String> ailment(Agent agent) {
        AgentState state = agent.state().orElse(null);
        if (state == null) {
            return Optional.of(agent.whyNoGroup());
        }
        AgentInfo.Abilities abilities = state.abilities();
        if (abilities.fault() == null && !state.inContact()) {
            return Optional.of("the agent cannot read the control tables in the config group");
        }
        return abilities.memberSetting() == null ? abilities.whyIdle() : Optional.empty();
    }

    public static String of(Agent agent, MetricSources sources, String version) {
        Optional<AgentState> state = agent.state();
        Metrics metrics = new Metrics(
                state.map(known -> Labels.of("group", known.context().group().name()))
                        .orElse(Labels.EMPTY));
        metrics.gauge("agent_version", "The release, as a label.", 1, Labels.of("version", version));
        metrics.addTraffic(StoreTraffic.OF_THIS_PROCESS);
        metrics.addWork(agent.work());
        Optional<String> ailment = ailment(agent);
        metrics.flag("agent_healthy", "Whether the agent could take work.", ailment.isEmpty());
        ailment.ifPresent(
                why -> metrics.gauge("agent_ailment", "Why it could not, as a label.", 1, Labels.of("reason", why)));
        state.ifPresent(known -> metrics.add(known, sources.ask(known)));
        return PrometheusTextFormatWriter.create().toDebugString(metrics.gauges.build());
    }

    private void add(AgentState state, Answers answers) {
        gauge(
                "agent_warnings",
                "How many periodic tasks keep failing.",
                state.abilities().warnings().size());
        gauge(
                "temporary_free_bytes",
                "Free space in the temporary folder.",
                state.abilities().temporaryBytes());
        gauge(
                "failed_attempts",
                "The most attempts in a row that made no progress at one of the group's jobs.",
                state.controlSnapshot().leases().stream()
                        .filter(row -> row.value().state() != Lease.State.DONE)
                        .mapToLong(row -> row.value().failedAttempts().count())
                        .max()
                        .orElse(0));
        Operation running = state.controlSnapshot().operation();
        // A standby rightly has neither.
        if (state.inContact() && (running == null || running.kind() != Operation.Kind.STANDBY)) {
            flag(
                    "store_configured",
                    "Whether the cluster has a store.",
                    state.controlSnapshot().settings() != null);
            flag(
                    "log_held",
                    "Whether any agent stores the group's log.",
                    state.controlSnapshot()
                            .lease(Lease.LOG)
                            .filter(row -> !Leases.isFree(row))
                            .isPresent());
        }
        flag(
                "log_holder",
                "Whether this agent stores its group's log.",
                state.held().stream().anyMatch(Metrics::isLog));
        state.controlSnapshot()
                .lease(Lease.LOG)
                .ifPresent(log -> gauge(
                        "log_token",
                        "Rises by one at each takeover of the log.",
                        log.value().claimed().token()));
        Optional.ofNullable(state.controlSnapshot().operation())
                .flatMap(operation -> state.controlSnapshot().lease(operation.id()))
                .ifPresent(part -> addPart(part.value()));
        Optional.ofNullable(state.controlSnapshot().settings()).ifPresent(settings -> {
            flag(
                    "store_up",
                    "Whether the agent can read the store.",
                    answers.stored().isPresent());
            answers.stored().ifPresent(stored -> addStore(stored, settings.value()));
            // These must go on rising in an outage, so that their alerts fire.
            answers.lastStored().ifPresent(stored -> {
                Instant now = state.context().clock().now();
                addOverdue(stored.ledger(), settings.value(), now);
                addLag(stored.view(), now);
            });
        });
        answers.objectives().ifPresent(this::addRecovery);
        answers.oplog().ifPresent(oplog -> addOplog(oplog, answers.lastStored()));
        answers.cluster().ifPresent(this::addCluster);
        answers.losses()
                .ifPresent(losses -> gauge(
                        "backups_lost",
                        "How many backups are known to be gone early, or were kept and failed a check.",
                        losses.count()));
    }

    private void addTraffic(StoreTraffic traffic) {
        for (StoreTraffic.Call call : StoreTraffic.Call.values()) {
            counter(
                    "store_" + Ascii.toLowerCase(call.name()) + "_requests",
                    "This agent's, retries included.",
                    traffic.requests(call));
        }
        counter("store_read_bytes", "What this agent has fetched.", traffic.bytesRead());
        counter("store_written_bytes", "What this agent has uploaded.", traffic.bytesWritten());
    }

    private void addWork(WorkRecorder.Totals totals) {
        CounterSnapshot.Builder seconds = CounterSnapshot.builder()
                .name("cutline_work_seconds")
                .help("This member's time in backups and restores, with what it went to as a label.");
        for (Cause cause : Cause.values()) {
            seconds.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(labels.add("cause", cause.label()))
                    .value(totals.measured().spent().on(cause))
                    .build());
        }
        gauges.metricSnapshot(seconds.build());
        Moved moved = totals.measured().moved();
        counter("work_document_bytes", "What it has copied, loaded or built in them.", totals.bytesDone());
        counter("work_store_bytes", "What it has fetched and uploaded in them, its builds included.", moved.store());
        counter("work_peer_bytes", "What its builds have taken from the other members of its group.", moved.peers());
        counter("work_file_bytes", "What its builds have written to table files.", moved.files());
    }

    private void addRecovery(Objectives objectives) {
        Optional.ofNullable(objectives.goals().recovery())
                .ifPresent(objective ->
                        gauge("recovery_objective_seconds", "The recovery time to hold.", objective.toSeconds()));
        Optional.ofNullable(objectives.recovery())
                .ifPresent(estimate -> gauge(
                        "recovery_estimate_seconds",
                        "How long restoring the whole cluster would take, with its largest part as a label.",
                        estimate.duration().toSeconds(),
                        Labels.of("bound", estimate.bound())));
    }

    private void addPart(Lease part) {
        gauge(
                "operation_token",
                "Rises by one at each takeover of the running operation.",
                part.claimed().token());
        gauge(
                "operation_done_bytes",
                "The group's progress in the running operation.",
                part.progress().bytesDone());
        gauge(
                "operation_size_bytes",
                "An estimate of the group's whole part.",
                part.progress().bytesTotal());
    }

    private void addStore(Stored stored, Settings settings) {
        GroupView view = stored.view();
        addChecks(view, stored.withdrawn(), stored.unmended(), stored.progress(), settings);
        flag("store_encrypted", "Whether the store is encrypted.", Stores.encrypts());
        flag(
                "log_restorable",
                "Whether the group's log leads on unbroken from an image.",
                view.coverage().willCover(ClusterTime.MAX));
        flag(
                "shard_emptied",
                "Whether the shard came back empty or as another replica set in the last day, with no whole restore since.",
                !stored.emptied().isEmpty());
        addBackups(stored.ledger());
        gauge(
                "stored_bytes",
                "The group's images and layers, without kept backups and what awaits deletion.",
                view.storedBytes());
        gauge(
                "clock_ahead_seconds",
                "How far cluster time is ahead of the group's clock.",
                view.log().clockAhead().toSeconds());
    }

    private void addChecks(
            GroupView view,
            List<Withdrawal> withdrawn,
            List<Withdrawal> unmended,
            Optional<CheckProgress> progress,
            Settings settings) {
        flag(
                "history_bad",
                "Whether the group's history is damaged or wrong, and has no new image yet.",
                !unmended.isEmpty());
        gauge(
                "last_check_failure_timestamp_seconds",
                "When the group's history was last found damaged or wrong; 0 if none that is kept was.",
                withdrawn.stream()
                        .filter(each -> each.cause() == null
                                ? each.isForKeptBackup() && view.group().leads()
                                : each.cause().group().equals(view.group().id()))
                        .mapToLong(each -> each.madeAt().getEpochSecond())
                        .max()
                        .orElse(0));
        flag(
                "check_overdue",
                "Whether the group's self-check has stopped.",
                Checks.isOverdue(progress, view, settings));
        flag(
                "sweep_overdue",
                "Whether the group's old objects are not being deleted.",
                Checks.isUnswept(progress, view, settings));
        gauge(
                "store_check_timestamp_seconds",
                "All of the group's objects from before this have been read; 0 before the first pass ends.",
                progress.map(CheckProgress::allReadThrough)
                        .orElse(ClusterTime.MIN)
                        .seconds());
        gauge(
                "cluster_check_timestamp_seconds",
                "When the group's documents were last compared with the cluster's; 0 if never.",
                progress.map(CheckProgress::comparedAt).orElse(ClusterTime.MIN).seconds());
    }

    private void addBackups(LedgerState ledger) {
        List<Outcome> backups = ledger.backups();
        flag(
                "last_backup_failed",
                "Whether the newest backup failed.",
                !backups.isEmpty() && !backups.getLast().isDone());
        flag(
                "dirty",
                "Whether a restore has changed live data and not finished.",
                ledger.dirty().stream().anyMatch(span -> span.until().equals(ClusterTime.MAX)));
        gauge(
                "last_backup_timestamp_seconds",
                "When the last good backup ended; 0 if there is none.",
                ledger.lastDone().map(Outcome::endedAt).orElse(Instant.EPOCH).getEpochSecond());
    }

    private void addOverdue(LedgerState ledger, Settings settings, Instant now) {
        Optional.ofNullable(settings.schedule())
                .flatMap(cron -> ledger.lastDone().map(Outcome::endedAt).flatMap(new Schedule(cron)::firstAfter))
                .ifPresent(due -> gauge(
                        "backup_overdue_seconds", "How long ago the next backup fell due.", secondsSince(due, now)));
    }

    private void addLag(GroupView view, Instant now) {
        view.log().epochs().stream()
                .filter(epoch -> !view.coverage().basesIn(epoch).isEmpty())
                .map(epoch -> epoch.settled().instant().minus(view.log().clockAhead()))
                .max(Comparator.naturalOrder())
                .ifPresent(newest -> gauge(
                        "restorable_lag_seconds",
                        "The age of the group's newest restorable time.",
                        secondsSince(newest, now)));
    }

    private void addOplog(OplogSize oplog, Optional<Stored> stored) {
        gauge(
                "oplog_window_seconds",
                "How long the member keeps an entry, at its write rate.",
                oplog.window().toSeconds());
        stored.map(known -> known.view().log())
                .filter(log -> log.openEpoch().isPresent())
                .ifPresent(log -> gauge(
                        "oplog_headroom_seconds",
                        "How long until the member drops an entry that is not stored.",
                        oplog.headroom(log.settled()).toSeconds()));
    }

    private void addStandby(StandbyStatus standby) {
        flag("standby_ready", "Whether a promotion would have no slow work to wait for.", standby.isReady());
        standby.lag()
                .ifPresent(lag -> gauge(
                        "standby_lag_seconds",
                        "How old the time is that every shard of the standby has reached.",
                        lag.toSeconds()));
    }

    private void addCluster(WholeCluster cluster) {
        cluster.standby().ifPresent(this::addStandby);
        addProofs(cluster.proofs());
        gauge(
                "builds_differing",
                "How many groups got other documents from a restore by files or a rebuild than a second fold gives.",
                cluster.doubtedBuilds().stream().filter(BuildCheck::differs).count());
        gauge(
                "builds_unchecked",
                "How many groups' documents from a restore by files or a rebuild could not be folded a second time.",
                cluster.doubtedBuilds().stream().filter(BuildCheck::isGivenUp).count());
        gauge("groups_without_log", "How many groups have no agent that stores their log.", cluster.groupsWithoutLog());
        flag(
                "stands_back",
                "Whether the cluster stands back from its store, which may be another's.",
                cluster.standsBack());
        cluster.copyLag()
                .ifPresent(lag -> gauge(
                        "copy_lag_seconds",
                        "How far the furthest behind of the store's copies trails.",
                        lag.toSeconds()));
    }

    private void addProofs(Proofs proofs) {
        gaugeOfEach(
                proofs.shards(),
                "drill_proved_timestamp_seconds",
                "When a drill last proved the shard; 0 if none has.",
                shard -> proofs.provedAt(shard).orElse(Instant.EPOCH).getEpochSecond());
        gaugeOfEach(
                proofs.shards(),
                "drill_failed",
                "Whether the shard's last drill failed.",
                shard -> proofs.hasFailed(shard) ? 1 : 0);
    }

    private void gaugeOfEach(List<String> shards, String name, String help, ToLongFunction<String> value) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name("cutline_" + name).help(help);
        shards.forEach(shard -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(labels.add("shard", shard))
                .value((double) value.applyAsLong(shard))
                .build()));
        gauges.metricSnapshot(gauge.build());
    }

    private void flag(String name, String help, boolean value) {
        gauge(name, help, value ? 1 : 0);
    }

    private void gauge(String name, String help, long value) {
        gauge(name, help, value, Labels.EMPTY);
    }

    private void gauge(String name, String help, long value, Labels more) {
        gauges.metricSnapshot(GaugeSnapshot.builder()
                .name("cutline_" + name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(labels.merge(more))
                        .value((double) value)
                        .build())
                .build());
    }

    private void counter(String name, String help, long value) {
        gauges.metricSnapshot(CounterSnapshot.builder()
                .name("cutline_" + name)
                .help(help)
                .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .labels(labels)
                        .value((double) value)
                        .build())
                .build());
    }

    private static boolean isLog(Lease lease) {
        return lease.job().equals(Lease.LOG);
    }

    private static long secondsSince(Instant then, Instant now) {
        return Math.max(0, now.getEpochSecond() - then.getEpochSecond());
    }
}
