package cutline.undo;

import com.google.common.collect.Multimaps;
import cutline.archive.ArchiveView;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.Row;
import cutline.control.Sealing;
import cutline.job.HeldLease;
import cutline.job.PollBackoff;
import cutline.mongo.Access;
import cutline.restore.route.MongoTarget;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.undo.DamageSurvey.Found;
import cutline.undo.UndoState.Part;
import cutline.undo.UndoState.Scope;
import cutline.undo.write.BatchWriter;
import cutline.undo.write.DamagedDocument;
import cutline.undo.write.Fate;
import cutline.undo.write.LiveCollection;
import cutline.undo.write.LiveHistory;
import cutline.undo.write.UniqueValues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;

/** Takes an undo through the steps of {@link UndoState}. It keeps nothing that a successor could not read back. */
final class UndoLeader {
    private static final Duration BEGINS_WITHIN = Duration.ofMinutes(1);
    private static final Duration UNATTENDED = Duration.ofMinutes(2);

    /** Documents that wait for each other's unique values are put in order only within this much. */
    private static final long POSTPONED_BYTES = Budget.shareOfProcess(16);

    private final UndoContext context;
    private final HeldLease lease;
    private final String id;

    UndoLeader(UndoContext context) {
        this.context = context;
        this.lease = context.lease();
        this.id = context.operation().id();
    }

    void run() {
        UndoState state = context.state();
        if (state.scope() == null && state.isWriting()) {
            Scope scope = prepare();
            state = context.advance(unscoped -> unscoped.with(scope));
            lease.advanced();
        }
        if (state.isWriting()) {
            UndoWorker.runPartIfAny(context, state);
            lease.activate();
            if (awaitWorkers(Objects.requireNonNull(state.scope()))) {
                new UndoLeader(context.relisted()).writePostponed(state);
                context.advance(UndoState::allWritten);
            }
        }
        new UndoFinisher(context).finish();
    }

    private Scope prepare() {
        if (context.control().operations().untouchedFor(id).compareTo(BEGINS_WITHIN) > 0 && lease.token() == 1) {
            throw new Refused("it expired, as no agent began it within " + Units.span(BEGINS_WITHIN));
        }
        context.hosts().allGroups().forEach(group -> Access.RESTORE.require(group.server()));
        closeAbandonedUndos();
        UndoRequest request = context.request();
        context.archive().ledger().pin(id, request.since());
        ClusterTime horizon = new MongoTarget(context.hosts()).now().max(request.until());
        ArchiveView view = context.awaitLogged(horizon);
        return context.until(() -> {
            String leading = context.agent().group().shard();
            SurveyBasis basis =
                    SurveyBasis.of(request, view, horizon, context.agent().cluster());
            Map<UUID, List<Part>> parts = new ConcurrentHashMap<>();
            Surveys surveys = new Surveys(
                    request,
                    basis,
                    Map.of(),
                    survey -> parts.put(survey.keyedAs(), survey.parts(context.shards(), leading)));
            List<UUID> uuids = List.copyOf(surveys.collections().keySet());
            Sealing sealing = context.hosts().sealing();
            return new Scope(
                    uuids.getFirst(),
                    horizon,
                    context.shards(),
                    parts.values().stream()
                            .flatMap(List::stream)
                            .map(part -> Undos.sealsIds(context.operation()) ? part.sealedBy(sealing) : part)
                            .toList(),
                    uuids.subList(1, uuids.size()));
        });
    }

    /** One that failed while a shard was away could still commit there, after this one has read the history. */
    private void closeAbandonedUndos() {
        for (Row<UndoState> row : UndoState.rows(context.control()).list()) {
            UndoState earlier = row.value();
            Scope scope = earlier.scope();
            if (scope != null && earlier.summary() == null && !earlier.id().equals(id)) {
                context.hosts().allGroups().forEach(group -> earlier.fence().close(group, scope.writers()));
            }
        }
    }

    /** False if the undo was stopped first. */
    private boolean awaitWorkers(Scope scope) {
        PollBackoff backoff = new PollBackoff(lease, context.clock());
        Map<String, Duration> lastHeld = new HashMap<>();
        List<String> behind = new ArrayList<>(scope.workers());
        behind.remove(context.agent().group().shard());
        while (true) {
            for (Row<Lease> row : context.control().leases().of(id)) {
                String shard = row.value().group().shard();
                if (row.value().state() == Lease.State.DONE) {
                    behind.remove(shard);
                } else if (!Leases.isFree(row)) {
                    lastHeld.put(shard, context.clock().uptime());
                    lease.advanced();
                }
            }
            // After the leases, as a worker that fails says so here before it ends.
            if (!context.state().isWriting()) {
                return false;
            }
            if (behind.isEmpty()) {
                return true;
            }
            behind.forEach(shard -> requireAttended(
                    shard, lastHeld.computeIfAbsent(shard, _ -> context.clock().uptime())));
            backoff.pause("");
        }
    }

    private void requireAttended(String shard, Duration lastHeld) {
        if (context.clock().since(lastHeld).compareTo(UNATTENDED) > 0) {
            throw new Failure("no agent of " + shard + " has worked on it for " + Units.span(UNATTENDED)
                    + "; see 'cutline status'");
        }
    }

    /** Two documents that swapped a unique value may be with different workers, so only now can both be written. Nor does waiting hold up any other. */
    private void writePostponed(UndoState state) {
        Scope scope = Objects.requireNonNull(state.scope());
        // Before any read: a primary that has been replaced lacks the latest receipts, and only a write shows that.
        context.seal(state, scope.leader());
        NavigableSet<Key> keys = new ConcurrentSkipListSet<>();
        context.inEveryGroup(
                state,
                group -> state.fence()
                        .visitPostponing(
                                group,
                                receipt -> receipt.results().stream()
                                        .filter(result -> result.fate() == Fate.POSTPONED)
                                        .forEach(result -> keys.add(result.key()))));
        if (keys.isEmpty()) {
            return;
        }
        keys.removeAll(context.doneBy(state, scope.leader(), keys.first()));
        ObstacleWait obstacles = new ObstacleWait(context);
        Multimaps.index(keys, Key::collection)
                .asMap()
                .values()
                .forEach(some -> writePostponed(state, List.copyOf(some), obstacles));
    }

    /** {@code keys} are of one collection, and in order. */
    private void writePostponed(UndoState state, List<Key> keys, ObstacleWait obstacles) {
        Scope scope = Objects.requireNonNull(state.scope());
        LiveHistory.Start start = context.takeHorizon();
        SurveyBasis basis = context.basis(start.horizon());
        DamageSurvey survey =
                context.until(() -> context.survey(state, keys.getFirst().collection(), basis));
        LiveCollection collection = context.collection(survey);
        try (LiveHistory recent = context.liveHistory(
                        start,
                        survey,
                        new KeyRange(keys.getFirst(), keys.getLast().next()));
                Cursor<Found> found = survey.read(keys, context)) {
            lease.note("writing postponed documents");
            BatchWriter writer = context.writer(state, collection, recent, scope.leader());
            while (found.hasNext()) {
                List<DamagedDocument> some = take(found);
                recent.forgetBefore(some.getFirst().key());
                some.forEach(recent::expect);
                UniqueValues.resolve(
                        collection, writer, some, () -> context.state().isWriting(), obstacles::pause);
                lease.advanced();
            }
        }
    }

    private static List<DamagedDocument> take(Cursor<Found> found) {
        List<DamagedDocument> documents = new ArrayList<>();
        for (long bytes = 0; bytes < POSTPONED_BYTES && found.hasNext(); ) {
            documents.add(found.next().document());
            bytes += documents.getLast().bytes();
        }
        return documents;
    }
}
