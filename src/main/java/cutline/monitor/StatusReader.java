package cutline.monitor;

import com.google.common.base.Throwables;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.GroupView;
import cutline.archive.Span;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.control.AgentInfo;
import cutline.control.BuildChecks;
import cutline.control.Control;
import cutline.control.Holder;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.LiveAgents;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.mongo.Seeds;
import cutline.owner.Standing;
import cutline.restore.deferred.DeferredIndexes;
import cutline.restore.fence.BlockRequests;
import cutline.restore.ttl.TtlPauses;
import cutline.standby.StandbyStatus;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a {@link Status}. A store that is down does not hide the rest. */
public record StatusReader(Cluster cluster, Function<StoreAddress, Archive> archives, Clock clock) {
    private static final int STORE_PATIENCE_SECONDS = 8;

    private record Reading(Status.Stored stored, List<GroupView> groups, Optional<ArchiveView> view) {
        static Reading nothing(@Nullable String error) {
            return new Reading(Status.Stored.unread(error, false), List.of(), Optional.empty());
        }

        static Reading foreign(String refusal) {
            return new Reading(Status.Stored.unread(refusal, true), List.of(), Optional.empty());
        }
    }

    public Status read() {
        Control control = cluster.control();
        Optional<Row<Settings>> settings = control.settings().get(Rows.ONLY);
        Reading store = Standing.refusal(control)
                .map(Reading::foreign)
                .or(() -> settings.map(row -> readStore(row.value().store())))
                .orElse(Reading.nothing(null));
        List<Seeds> sets = Topology.of(cluster);
        List<AgentInfo> agents = LiveAgents.of(control).all();
        Optional<Operation> operation = control.operations().running();
        List<Row<Lease>> leases = control.leases().all().stream()
                .filter(row -> row.value().isStanding()
                        || operation
                                .map(Operation::id)
                                .filter(row.value().job()::equals)
                                .isPresent())
                .toList();
        Instant at = settings.map(Row::readAt).orElseGet(clock::now);
        return new Status(
                at,
                settings.map(Row::value).orElse(null),
                control.rules(),
                Objectives.of(
                        control,
                        store.view()
                                .flatMap(_ -> settings)
                                .map(row -> archives.apply(row.value().store())),
                        new Probe<>(Duration.ofSeconds(STORE_PATIENCE_SECONDS))),
                store.stored(),
                sets.stream()
                        .map(set -> group(set, agents, leases, store.groups()))
                        .toList(),
                operation
                        .map(running -> Running.of(control, running, leases).withSlowestMember(control))
                        .orElse(null),
                operation
                        .flatMap(running -> StandbyStatus.read(cluster, running))
                        .orElse(null),
                control.dirtyMark().value(Rows.ONLY).orElse(null),
                BlockRequests.isBlocked(new Endpoint(cluster.config(), () -> {})),
                control.operations().results().list().stream()
                        .min(Comparator.comparing(Row::age))
                        .map(row -> row.value().withoutIds())
                        .orElse(null),
                store.view()
                        .map(view -> Checks.of(
                                control,
                                view,
                                sets.stream()
                                        .flatMap(set -> storedAs(set.name(), agents, store.groups()).stream())
                                        .toList(),
                                leases.stream().map(Row::value).toList(),
                                settings.orElseThrow().value()))
                        .orElse(Checks.NONE),
                Proofs.of(cluster),
                new TtlPauses(control).names(),
                new DeferredIndexes(control).open(),
                control.copies().list().stream().map(Row::value).toList(),
                control.lateMembers(),
                new BuildChecks(control).needingOperator());
    }

    private Reading readStore(StoreAddress address) {
        try {
            return CompletableFuture.supplyAsync(
                            () -> reading(archives.apply(address).view()),
                            Thread.ofPlatform().daemon()::start)
                    .orTimeout(STORE_PATIENCE_SECONDS, TimeUnit.SECONDS)
                    .join();

        } catch (CompletionException e) {
            Throwable cause = Throwables.getCausalChain(e).get(1);
            return Reading.nothing(
                    cause instanceof TimeoutException
                            ? address.describe() + " did not answer in " + STORE_PATIENCE_SECONDS + " s"
                            : String.valueOf(cause.getMessage()));
        }
    }

    private Reading reading(ArchiveView view) {
        List<Span> tooNew = TooNew.spans(cluster, view);
        return new Reading(
                new Status.Stored(
                        Span.without(view.restorable(), tooNew),
                        view.ledger().backups(),
                        Stores.encrypts(),
                        null,
                        false,
                        view.kept(),
                        view.storedBytes(),
                        tooNew),
                view.groups(),
                Optional.of(view));
    }

    private static GroupStatus group(
            Seeds set, List<AgentInfo> allAgents, List<Row<Lease>> leases, List<GroupView> stored) {
        String name = set.name();
        List<AgentInfo> agents = allAgents.stream()
                .filter(agent -> agent.group().name().equals(name))
                .toList();
        List<String> members = Stream.concat(
                        set.members().stream(), agents.stream().map(AgentInfo::host))
                .distinct()
                .toList();
        Optional<GroupView> view = storedAs(name, agents, stored);
        return new GroupStatus(
                name,
                members,
                agents,
                logHolder(name, leases).orElse(null),
                view.map(GroupView::coverage).orElse(null),
                view.map(group -> group.log().readThrough()).orElse(ClusterTime.MIN),
                view.map(group -> group.log().clockAhead()).orElse(Duration.ZERO),
                leases.stream()
                        .map(Row::value)
                        .filter(lease -> lease.group().name().equals(name) && lease.keepsFailing())
                        .toList());
    }

    /** Of several sets with one name, today's is the one that agents stand beside, or else the last to have come. */
    private static Optional<GroupView> storedAs(String name, List<AgentInfo> agents, List<GroupView> stored) {
        List<GroupView> named = stored.reversed().stream()
                .filter(group -> group.group().name().equals(name))
                .toList();
        return named.stream()
                .filter(group -> agents.stream().anyMatch(agent -> agent.group().equals(group.group())))
                .findFirst()
                .or(() -> named.stream().findFirst());
    }

    private static Optional<Holder> logHolder(String group, List<Row<Lease>> leases) {
        return leases.stream()
                .filter(row -> !Leases.isFree(row))
                .map(Row::value)
                .filter(lease ->
                        lease.job().equals(Lease.LOG) && lease.group().name().equals(group))
                .flatMap(lease -> Optional.ofNullable(lease.active()).stream())
                .findAny();
    }
}
