package cutline.undo;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.Window;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.job.PollBackoff;
import cutline.mongo.Endpoint;
import cutline.restore.fence.Hosts;
import cutline.restore.protocol.TargetArchive;
import cutline.restore.route.MongoTarget;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.store.RememberingStore;
import cutline.undo.write.BatchWriter;
import cutline.undo.write.LiveCollection;
import cutline.undo.write.LiveHistory;
import cutline.undo.write.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * What one holder of an undo works with.
 *
 * @param sealed the shards that this holder seals and follows, listed once. One that joins later needs a new holder
 */
record UndoContext(
        AgentContext agent,
        Operation operation,
        UndoRequest request,
        HeldLease lease,
        Hosts hosts,
        Supplier<List<String>> sealed)
        implements Waiting {
    private static final Duration NEW_LOG_PATIENCE = Duration.ofMinutes(2);

    UndoContext(AgentContext agent, Operation operation, UndoRequest request, HeldLease lease) {
        this(agent, operation, request, lease, new Hosts(agent.cluster(), request.routers(), lease::progressed));
    }

    private UndoContext(AgentContext agent, Operation operation, UndoRequest request, HeldLease lease, Hosts hosts) {
        this(agent, operation, request, lease, hosts, Suppliers.memoize(hosts::dataShards));
    }

    /** With the shards listed anew. A worker may have left receipts on one that joined after this holder began. */
    UndoContext relisted() {
        return new UndoContext(agent, operation, request, lease, hosts);
    }

    @Override
    public <T> T until(Supplier<T> call) {
        return lease.waiting(call);
    }

    @Override
    public void pulse() {
        lease.progressed();
    }

    Control control() {
        return agent.control();
    }

    Clock clock() {
        return agent.clock();
    }

    Archive archive() {
        return agent.archive(control().requireSettings().store());
    }

    UndoState state() {
        return UndoState.rows(control()).value(operation.id()).orElse(UndoState.begin(operation.id(), request));
    }

    UndoState advance(UnaryOperator<UndoState> step) {
        return Undos.advance(control(), operation, step);
    }

    /** Waits for a view of the store that reaches {@code time}. */
    ArchiveView awaitLogged(ClusterTime time) {
        return awaitLogged(time, UnaryOperator.identity())
                .or(() -> Optional.ofNullable(state().scope()).flatMap(scope -> awaitWithNewShards(time, scope)))
                .orElseThrow(() ->
                        new Refused("the log has a gap, so what was written since is not known; see 'cutline status'"));
    }

    private Optional<ArchiveView> awaitLogged(ClusterTime time, UnaryOperator<Window> narrowed) {
        return new TargetArchive(control(), Optional.of(remembering(archive())), clock())
                .awaitLogged(operation.id(), time, narrowed, lease);
    }

    /** It waits for the log of a new shard only if that holds some of the collections. */
    private Optional<ArchiveView> awaitWithNewShards(ClusterTime time, UndoState.Scope scope) {
        Set<String> old = until(() -> archive().viewWithDirtySpans().groupsAt(scope.horizon())).stream()
                .map(group -> group.group().shard())
                .collect(Collectors.toSet());
        Duration began = clock().uptime();
        PollBackoff backoff = new PollBackoff(lease, clock());
        while (true) {
            Optional<NewShards> joined = awaitLogged(
                            time, window -> window.among(old::contains).withoutRejoined())
                    .map(view -> NewShards.in(view, scope.horizon(), time));
            if (joined.isEmpty() || !joined.get().lacksAnOwnerOf(request.namespaces(), hosts)) {
                return joined.map(NewShards::view);
            }
            if (clock().since(began).compareTo(NEW_LOG_PATIENCE) > 0 || state().stop() != null) {
                throw NewShards.notLogged(joined.get().unlogged());
            }
            backoff.pause(
                    "waiting for the log of " + String.join(", ", joined.get().unlogged()));
        }
    }

    /** Seal first. Each holder takes a horizon of its own, so that it has little of the oplog to read. */
    LiveHistory.Start takeHorizon() {
        LiveHistory.Start start = LiveHistory.Start.of(hosts, shards(), new MongoTarget(hosts)::now);
        awaitLogged(start.horizon());
        return start;
    }

    SurveyBasis basis(ClusterTime horizon) {
        // The times were checked at the start. Refusing them now would leave the work half done.
        return until(() -> {
            ArchiveView stored = remembering(archive()).view().ignoringWithdrawals();
            ClusterTime began = Objects.requireNonNull(state().scope()).horizon();
            return SurveyBasis.of(request, NewShards.in(stored, began, horizon).view(), horizon, agent.cluster());
        });
    }

    /** Each collection's survey looks at the same links, manifests and catalogs. */
    static Archive remembering(Archive archive) {
        return new Archive(new RememberingStore(archive.store()));
    }

    /** Of the collection whose keys have {@code uuid}. */
    DamageSurvey survey(UndoState state, UUID uuid, SurveyBasis basis) {
        return new DamageSurvey(
                request.of(List.of(Objects.requireNonNull(state.collections().get(uuid)))), basis, uuid);
    }

    /** {@code survey} has the horizon of {@code start}. */
    LiveHistory liveHistory(LiveHistory.Start start, DamageSurvey survey, KeyRange range) {
        return new LiveHistory(hosts, start, survey.latestUuid(), range, clock());
    }

    LiveCollection collection(DamageSurvey survey) {
        return new LiveCollection(hosts, shards(), survey.name(), survey.latestUuid(), survey.keyedAs());
    }

    /** Shuts out the earlier holders of {@code worker}, everywhere. */
    void seal(UndoState state, int worker) {
        inEveryGroup(state, group -> state.fence().seal(group, worker, lease.token()));
    }

    BatchWriter writer(UndoState state, LiveCollection collection, LiveHistory recent, int worker) {
        return new BatchWriter(collection, recent, state.fence(), worker, lease, clock());
    }

    /** The documents from {@code from} on that are in a receipt of {@code worker}, and perhaps some before. Seal first. */
    Set<Key> doneBy(UndoState state, int worker, Key from) {
        Set<Key> done = ConcurrentHashMap.newKeySet();
        Consumer<Receipt> note = receipt -> receipt.results().forEach(result -> done.add(result.key()));
        inEveryGroup(state, group -> state.fence().visitReceipts(group, worker, from, note));
        return done;
    }

    void inEveryGroup(UndoState state, Consumer<Endpoint> work) {
        Parallel.forEach(Hosts.SIDE_BY_SIDE, groups(state), work);
    }

    /** Every group that may hold a receipt, once each and always in the same order. The router's are in the config group. */
    List<Endpoint> groups(UndoState state) {
        List<String> shards = shards();
        for (String shard : Objects.requireNonNull(state.scope()).shards()) {
            if (!shards.contains(shard)) {
                throw new Failure(
                        "shard " + shard + " has been removed, and with it the record of what was done there");
            }
        }
        List<Endpoint> groups = new ArrayList<>(Lists.transform(shards, hosts::shard));
        if (!shards.contains(Group.CONFIG_SHARD)) {
            groups.add(hosts.leading());
        }
        return groups;
    }

    /** None for a plain replica set. */
    List<String> shards() {
        return sealed.get();
    }
}
