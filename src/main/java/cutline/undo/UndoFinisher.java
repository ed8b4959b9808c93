package cutline.undo;

import com.google.common.util.concurrent.AtomicLongMap;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.mongo.Endpoint;
import cutline.restore.route.MongoTarget;
import cutline.store.StoreUnavailable;
import cutline.undo.UndoState.Scope;
import cutline.undo.UndoState.Summary;
import cutline.undo.write.DocumentResult;
import cutline.undo.write.Fate;
import java.util.function.Consumer;

/** Ends an undo that has stopped writing: closes the fence, adds up the receipts, and frees the lock. It can be repeated. */
record UndoFinisher(UndoContext context) {
    void finish() {
        summarize(true);
        report();
    }

    /** After a failure, whose cause may stop this too. That must not keep the lock from being freed. */
    void finishAnyway() {
        try {
            summarize(false);
        } catch (MongoException | Failure e) {
            context.lease().post("could not find out how far it got: " + e.getMessage());
        }
        report();
    }

    private void summarize(boolean findSplits) {
        UndoState state = context.state();
        Scope scope = state.scope();
        if (scope == null || state.summary() != null) {
            return;
        }
        context.lease().note("adding up");
        context.inEveryGroup(state, group -> state.fence().close(group, scope.writers()));
        ClusterTime endedAt = new MongoTarget(context.hosts()).now();
        Summary summary = findSplits
                ? withSplits(state, context.survey(scope), endedAt)
                : new Summary(listConflicts(state, _ -> {}), 0, false, endedAt);
        context.advance(unsummarized -> unsummarized.with(summary));
    }

    private Summary withSplits(UndoState state, DamageSurvey survey, ClusterTime endedAt) {
        try (SplitFinder finder = context.until(survey::splitFinder)) {
            UndoCounts counts = listConflicts(state, finder::add);
            long splits = context.until(
                    () -> UndoList.splits(context.control(), state.id()).write(finder::visit));
            return new Summary(counts, splits, survey.knowsTransactions(), endedAt);
        }
    }

    private UndoCounts listConflicts(UndoState state, Consumer<DocumentResult> results) {
        AtomicLongMap<Fate> fates = AtomicLongMap.create();
        UndoList.conflicts(context.control(), state.id()).write(list -> {
            for (Endpoint group : context.groups(state)) {
                state.fence().visitReceipts(group, receipt -> {
                    receipt.conflicts().forEach(list);
                    for (DocumentResult result : receipt.results()) {
                        fates.incrementAndGet(result.fate());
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
        Undos.report(context.control(), state);
    }
}
