package cutline.undo;

import com.google.common.util.concurrent.AtomicLongMap;
import com.mongodb.MongoException;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.diff.ClusterLog;
import cutline.mongo.Endpoint;
import cutline.past.Reading;
import cutline.restore.route.MongoTarget;
import cutline.run.Key;
import cutline.run.RunReader;
import cutline.store.StoreUnavailable;
import cutline.undo.UndoState.Scope;
import cutline.undo.UndoState.Summary;
import cutline.undo.write.Conflict;
import cutline.undo.write.DocumentResult;
import cutline.undo.write.Fate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Ends an undo that has stopped writing: closes the fence, adds up the receipts, and frees the lock. It can be repeated. */
record UndoFinisher(UndoContext context) {
    void finish() {
        UndoFinisher everywhere = closeFence();
        everywhere.summarize(true);
        everywhere.report();
    }

    /** After a failure, whose cause may stop this too. That must not keep the lock from being freed. */
    void finishAnyway() {
        UndoFinisher everywhere = this;
        try {
            everywhere = closeFence();
            everywhere.summarize(false);
        } catch (MongoException | Failure e) {
            context.lease().post("could not find out how far it got: " + e.getMessage());
        }
        everywhere.report();
    }

    /** Returns a finisher that knows every shard with a receipt: a worker writes only to shards that it listed before the close. */
    private UndoFinisher closeFence() {
        UndoState state = context.state();
        Scope scope = state.scope();
        if (scope == null || state.summary() != null) {
            return this;
        }
        context.lease().note("adding up");
        context.inEveryGroup(state, group -> state.fence().close(group, scope.writers()));
        UndoContext now = context.relisted();
        return now.shards().equals(context.shards()) ? this : new UndoFinisher(now).closeFence();
    }

    private void summarize(boolean readLog) {
        UndoState state = context.state();
        Scope scope = state.scope();
        if (scope == null || state.summary() != null) {
            return;
        }
        ClusterTime endedAt = new MongoTarget(context.hosts()).now();
        Summary summary = readLog
                ? fromLog(state, context.basis(scope.horizon()), endedAt)
                : summary(scope, listConflicts(state, Map.of(), _ -> {}), 0, false, endedAt);
        context.advance(unsummarized -> unsummarized.with(summary));
    }

    private Summary fromLog(UndoState state, SurveyBasis basis, ClusterTime endedAt) {
        Surveys surveys = context.until(() -> new Surveys(context.request(), basis, state.collections(), _ -> {}));
        Map<Key, Conflict> twins = findTwins(state, endedAt);
        try (SplitFinder finder = context.until(surveys::splitFinder)) {
            UndoCounts counts = listConflicts(state, twins, finder::add);
            long splits = context.until(
                    () -> UndoList.splits(context.control(), context.hosts().sealing(), state.id())
                            .write(finder::visit));
            return summary(Objects.requireNonNull(state.scope()), counts, splits, surveys.knowsTransactions(), endedAt);
        }
    }

    /** Only a document that was put back can have one. So most undos can do without a new shard's log, should no agent keep it. */
    private Map<Key, Conflict> findTwins(UndoState state, ClusterTime endedAt) {
        List<String> planned = Objects.requireNonNull(state.scope()).shards();
        if (!planned.containsAll(context.shards()) && !hasReinserted(state)) {
            return Map.of();
        }
        ArchiveView view = context.awaitLogged(endedAt).ignoringWithdrawals();
        return context.until(() -> TwinFinder.find(state, view, endedAt));
    }

    private boolean hasReinserted(UndoState state) {
        Set<Fate> fates = ConcurrentHashMap.newKeySet();
        context.inEveryGroup(
                state,
                group -> state.fence().visitReceipts(group, receipt -> {
                    receipt.results().forEach(result -> fates.add(result.fate()));
                    context.lease().progressed();
                }));
        return fates.contains(Fate.REINSERTED);
    }

    private Summary summary(Scope scope, UndoCounts counts, long splits, boolean splitsKnown, ClusterTime endedAt) {
        List<String> overtaken = overtakenNames(scope);
        Boolean all =
                overtaken == null ? null : overtaken.equals(context.request().namespaces());
        return new Summary(counts, splits, splitsKnown, endedAt, all, overtaken);
    }

    /** As far as the store shows it. Null if it cannot tell: only advice depends on this, and must not keep the result back. */
    private @Nullable List<String> overtakenNames(Scope scope) {
        List<String> names = context.request().namespaces();
        try {
            return context.until(() -> {
                ArchiveView view = context.archive().view().about(names);
                ClusterLog log = ClusterLog.of(
                        view,
                        new RunReader(view.store()),
                        new Span(scope.horizon(), Reading.newestLogged(view).max(scope.horizon())));
                return MatchedCollections.replacedIn(log, names);
            });
        } catch (Failure | StoreUnavailable unknown) {
            return null;
        }
    }

    private UndoCounts listConflicts(UndoState state, Map<Key, Conflict> twins, Consumer<DocumentResult> results) {
        AtomicLongMap<Fate> fates = AtomicLongMap.create();
        UndoList.conflicts(context.control(), context.hosts().sealing(), state.id())
                .write(list -> {
                    Map<UUID, String> names = state.collections();
                    twins.forEach((key, twin) -> list.accept(twin.in(names.get(key.collection()))));
                    for (Endpoint group : context.groups(state)) {
                        state.fence().visitReceipts(group, receipt -> {
                            receipt.conflicts()
                                    .forEach(conflict -> list.accept(conflict.in(names.get(receipt.collection()))));
                            for (DocumentResult result : receipt.results()) {
                                boolean conflicts = result.fate().isUndone() && twins.containsKey(result.key());
                                fates.incrementAndGet(conflicts ? Fate.PARTLY_KEPT : result.fate());
                                results.accept(result);
                            }
                            context.lease().progressed();
                        });
                    }
                });
        return UndoCounts.of(fates);
    }

    private void report() {
        UndoState state = context.state();
        try {
            context.archive().ledger().unpin(state.id());
            if (state.summary() != null) {
                context.inEveryGroup(
                        state,
                        group ->
                                state.fence().discard(group, context.operation().startedAt()));
            }
        } catch (MongoException | Failure | StoreUnavailable e) {
            context.lease().post("will tidy up later: " + e.getMessage());
        }
        Undos.report(context.control(), state, state.stop() == null || state.scope() == null ? "" : advice(state));
    }

    private String advice(UndoState state) {
        UndoRequest request = state.request();
        List<String> overtaken = state.overtakenNames();
        String again = ". What it has undone stays so; run it again for the rest, with " + request.spanOptions()
                + state.exceptOptions();
        if (overtaken.isEmpty()) {
            return again;
        }
        String lost = state.isOvertaken()
                ? ". What it has undone stays so. No undo can finish it or take it back"
                : again + ". No undo can reach what that leaves out";
        return lost
                + (", as %1$s %2$s since been dropped, renamed or replaced. To mend the rest by hand, 'cutline restore"
                                + " --only %3$s --time %4$s --as %3$s_before' gives the documents as they were")
                        .formatted(
                                Units.some(overtaken),
                                overtaken.size() == 1 ? "has" : "have",
                                overtaken.getFirst(),
                                request.since());
    }
}
