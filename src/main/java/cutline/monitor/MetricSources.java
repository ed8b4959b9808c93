package cutline.monitor;

import cutline.agent.AgentState;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.Withdrawal;
import cutline.archive.Withdrawals;
import cutline.control.BuildCheck;
import cutline.control.BuildChecks;
import cutline.control.Lease;
import cutline.control.RecoveryEstimate;
import cutline.control.Row;
import cutline.control.Settings;
import cutline.job.AgentContext;
import cutline.mongo.OplogSize;
import cutline.owner.Standing;
import cutline.selfcheck.CheckProgress;
import cutline.standby.StandbyStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks the store, the member and the config group for one agent's {@link Metrics}, side by side and in bounded time. */
public final class MetricSources {
    /** Prometheus gives up on a scrape after 10 s. */
    private static final Duration PATIENCE = Duration.ofSeconds(6);

    /** An estimate that takes longer goes on, and a later scrape shows it. */
    private final Probe<Optional<RecoveryEstimate>> recovery = new Probe<>(Duration.ofSeconds(2));

    private final Probe<Objectives> objectives = new Probe<>(PATIENCE);
    private final Probe<Stored> store = new Probe<>(PATIENCE);
    private final Probe<Losses> losses = new Probe<>(PATIENCE);
    private final Probe<OplogSize> oplog = new Probe<>(PATIENCE);
    private final Probe<WholeCluster> cluster = new Probe<>(PATIENCE);

    record Stored(
            LedgerState ledger,
            GroupView view,
            List<Withdrawal> withdrawn,
            List<Withdrawal> unmended,
            Optional<CheckProgress> progress,
            List<EmptiedShard> emptied) {}

    record WholeCluster(
            long groupsWithoutLog,
            boolean standsBack,
            Optional<Duration> copyLag,
            Optional<StandbyStatus> standby,
            Proofs proofs,
            List<BuildCheck> doubtedBuilds) {}

    /** @param lastStored is there even if the store does not answer now */
    record Answers(
            Optional<Stored> stored,
            Optional<Stored> lastStored,
            Optional<Objectives> objectives,
            Optional<OplogSize> oplog,
            Optional<WholeCluster> cluster,
            Optional<Losses> losses) {}

    Answers ask(AgentState state) {
        AgentContext context = state.context();
        Row<Settings> settings = state.controlSnapshot().settings();
        CompletableFuture<Optional<Stored>> stored =
                settings == null ? nothing() : store.ask(() -> readStore(state, settings.value()));
        CompletableFuture<Optional<OplogSize>> size = state.member() == null
                ? nothing()
                : oplog.ask(() -> OplogSize.of(context.member().server()));
        CompletableFuture<Optional<WholeCluster>> whole =
                state.inContact() && context.group().leads() ? cluster.ask(() -> readCluster(state)) : nothing();
        CompletableFuture<Optional<Objectives>> goals =
                settings != null && state.inContact() && context.group().leads()
                        ? objectives.ask(() -> Objectives.of(
                                context.control(),
                                Optional.of(context.archive(settings.value().store())),
                                recovery))
                        : nothing();
        CompletableFuture<Optional<Losses>> lost =
                settings != null && state.inContact() && context.group().leads()
                        ? losses.ask(() -> Losses.of(
                                context.control(),
                                settings.value().store(),
                                context.archive(settings.value().store()).viewOnDemand()))
                        : nothing();
        return new Answers(stored.join(), store.last(), goals.join(), size.join(), whole.join(), lost.join());
    }

    private static Stored readStore(AgentState state, Settings settings) {
        Archive archive = state.context().archive(settings.store());
        LedgerState ledger = archive.contents();
        GroupView view = new GroupView(archive, state.context().group(), ledger.backups());
        List<Withdrawal> withdrawn = archive.withdrawals().read();
        List<Lease> leases =
                state.controlSnapshot().leases().stream().map(Row::value).toList();
        return new Stored(
                ledger,
                view,
                withdrawn,
                Withdrawals.awaitingImage(withdrawn, view),
                Checks.progressOf(view, leases, settings),
                EmptiedShard.of(
                        view,
                        ledger,
                        archive::viewOnDemand,
                        EmptiedShard.urgentSince(state.context().clock().now())));
    }

    /** A group with no agent cannot report on itself. Until the first backup, no group has a log. */
    private static WholeCluster readCluster(AgentState state) {
        AgentContext context = state.context();
        List<String> logged = context.control().leases().groupsHolding(Lease.LOG).stream()
                .map(Group::name)
                .toList();
        long without = Topology.of(context.cluster()).stream()
                .filter(set -> !logged.contains(set.name()))
                .count();
        return new WholeCluster(
                state.controlSnapshot().lease(Lease.LOG).isPresent() ? without : 0,
                Standing.refusal(context.control()).isPresent(),
                context.control().copies().list().stream()
                        .map(row -> row.value().lag(row.readAt()))
                        .max(Comparator.naturalOrder()),
                Optional.ofNullable(state.controlSnapshot().operation())
                        .flatMap(running -> StandbyStatus.read(context.cluster(), running)),
                Proofs.of(context.cluster()),
                new BuildChecks(context.control()).needingOperator());
    }

    private static <T> CompletableFuture<Optional<T>> nothing() {
        return CompletableFuture.completedFuture(Optional.empty());
    }
}
