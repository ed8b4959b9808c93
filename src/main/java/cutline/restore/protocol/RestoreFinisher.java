package cutline.restore.protocol;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.past.Name;
import cutline.restore.plan.Request;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Acts on a restore's decided outcome. It needs no lease: the leader and any agent may all be at it at once. */
public final class RestoreFinisher {
    private static final Duration SWEEP_AFTER = Duration.ofSeconds(10);
    private static final Duration REPORT_AFTER = Duration.ofMinutes(1);
    private static final long FIRST_TOKEN = 1;
    private static final String LATE_LIFT = " A request to lift the write block was never answered. Restart the frozen"
            + " agent or router that holds it before you rely on a write block of your own.";

    private final Target target;
    private final TargetArchive history;
    private final Control control;
    private final Verdicts verdicts;

    public RestoreFinisher(Target target, TargetArchive history) {
        this.target = target;
        this.history = history;
        this.control = history.control();
        this.verdicts = new Verdicts(control);
    }

    /** For the leader with {@code token}. It does nothing if a newer one has taken over. */
    public void fail(Operation operation, long token, String reason, Refused.@Nullable Kind refusal) {
        verdicts.decide(operation, state -> state.token() <= token ? stopped(target, state, reason, refusal) : state);
        complete(operation.id());
    }

    /** The outcome of a restore that cannot go on. Single documents may be back all the same, and only their ticket tells. */
    static State stopped(Target target, State state, String cause, Refused.@Nullable Kind refusal) {
        String reason = target.withIdsHidden(cause);
        if (!state.isOneTransaction() || !state.phase().changesLiveData()) {
            return state.failed(reason, refusal);
        }
        return committed(target, state).orElseGet(() -> state.in(Phase.BLOCKING).failed(reason, refusal));
    }

    /** The outcome of a restore of single documents, if its transaction has committed. */
    static Optional<State> committed(Target target, State state) {
        return target.closeTicket(state.operation()).map(undoAt -> {
            State timed = state.with(state.block().at(undoAt));
            ClusterTime cleanAt = target.leadingTime();
            return timed.switched(
                    cleanAt, Remarks.onSuccess(timed, cleanAt, List.of(), Optional.empty(), false, true), null);
        });
    }

    /** Mends what a holder that died or was replaced has left. The leading group's agents call it every few seconds. */
    public void repair() {
        Row<State> row = State.rows(control).get(Rows.ONLY).orElse(null);
        if (row == null) {
            return;
        }
        State state = row.value();
        if (new WriteBlock(control, target).repair()) {
            post(state, "corrected the write block, as a command for it was late or unanswered");
        }
        new BlockBudget(target, history).enforce(row);
        if (state.phase() == Phase.SWEPT) {
            TargetArchive.mirror(control, state);
        } else if (state.phase().isDecided() && row.age().compareTo(SWEEP_AFTER) > 0) {
            complete(state.operation());
            TargetArchive.settle(control, state);
            target.revokeCommands();
            boolean gone = dropStaging(state);
            release(state);
            target.dropStagingRoutingCaches();
            if (gone) {
                verdicts.advance(state, Phase.ENDED, Phase.SWEPT);
            }
        }
        target.readmitConfigMembers();
    }

    /** Acts on the decided outcome, and then reports it. */
    public void complete(String operation) {
        Row<State> row = verdicts.decided(operation).orElse(null);
        if (row == null) {
            return;
        }
        State state = row.value();
        // Whoever did not lift the block knows only that it is gone by now.
        Supplier<ClusterTime> lifted =
                Suppliers.memoize(() -> state.block().asked() ? target.leadingTime() : ClusterTime.MIN);
        if (state.phase() == Phase.DECIDED) {
            TargetArchive.settle(control, state);
            if (state.block().asked()) {
                beginDeferredIndexes(state);
                applyBlock(row);
                ClusterTime _ = lifted.get();
            }
            tidy(row);
            verdicts.advance(state, Phase.DECIDED, Phase.ENDED);
        }
        verdicts.report(
                state,
                state.block().asked() && new WriteBlock(control, target).hasUnansweredLift() ? LATE_LIFT : "",
                lifted.get());
    }

    /** Before writes open. After a partial restore expiry has to resume first, so the agents begin them a moment later. */
    private void beginDeferredIndexes(State state) {
        if (state.request().deferIndexes() != null
                && state.request().scope().whole()
                && Objects.requireNonNull(state.verdict()).cleanAt() != null) {
            try {
                target.beginDeferredIndexes(history.clock());
            } catch (MongoException | Failure e) {
                post(state, "will begin the deferred indexes later: " + e.getMessage());
            }
        }
    }

    /** A late rename then finds nothing. False if some is kept for a rename that a shard has yet to follow. */
    boolean dropStaging(State state) {
        if (state.request().method() == Request.Method.FILES) {
            // A late arm after staging's drop would stop a slow member that has nothing left to take its files into.
            target.dropTripwire(state.operation());
        }
        String prefix = Name.stagingPrefix(state.operation());
        Predicate<Name> own = name -> name.visible().collection().startsWith(prefix);
        Set<Name> unfinished = target.finishRenames(own);
        discard(target, own, unfinished);
        return unfinished.isEmpty();
    }

    /** The server needs every shard for this. If one stays away, the outcome is reported first and the agents keep trying. */
    private void applyBlock(Row<State> row) {
        try {
            new WriteBlock(control, target).apply();
        } catch (MongoException | Failure e) {
            State state = row.value();
            if (isOverdue(row)) {
                String note = ". The write block is not lifted yet, and the agents keep trying: " + e.getMessage();
                verdicts.report(state, state.wantsWritesBlocked() ? "" : note, target.leadingTime());
            }
            throw e;
        }
    }

    /** What made the restore fail may also stop the tidying, and must not keep the lock from being freed. */
    private void tidy(Row<State> row) {
        State state = row.value();
        try {
            boolean switched = Objects.requireNonNull(state.verdict()).cleanAt() != null;
            if (!switched) {
                target.revokeCommands();
                dropStaging(state);
            } else {
                target.resumeExpiry();
            }
            release(state);
            if (switched && state.token() > FIRST_TOKEN) {
                dropStaging(state); // An earlier leader may have stopped amid a trial.
            }
            if (switched && state.request().scope().whole()) {
                dropWhatRenamesLeft(state);
            }
            if (switched && !state.isOneTransaction()) {
                target.dropStagingRoutingCaches();
            }
        } catch (MongoException | Failure e) {
            if (e instanceof MongoException && !isOverdue(row)) {
                throw e;
            }
            post(state, "will tidy up later: " + e.getMessage());
        }
    }

    /** Those of earlier restores too, which this one has replaced. Nothing makes new staging before it has ended. */
    private void dropWhatRenamesLeft(State state) {
        target.dropUnlistedStaging(_ -> State.rows(control)
                .value(Rows.ONLY)
                .filter(last -> last.operation().equals(state.operation()) && last.phase() == Phase.DECIDED)
                .isPresent());
    }

    private static boolean isOverdue(Row<State> decided) {
        return decided.age().compareTo(REPORT_AFTER) > 0;
    }

    private void release(State state) {
        new SentSwaps(control, target).forgetIfRepaired();
        new FrozenPlans(control).discard(state.operation());
        new TaskArguments(control, state.operation()).discard();
        new SharedCatalogSummary(control, state.operation()).discard();
        try {
            history.publish(state);
        } catch (Failure | StoreUnavailable e) {
            post(state, "the store will be told later: " + e.getMessage());
        }
        if (state.request().method() == Request.Method.FILES) {
            FilesRowIds.discard(control, state.operation());
            target.dropTripwire(state.operation());
        }
    }

    private void post(State state, String message) {
        control.cappedTables().post(state.operation(), "agent", message);
    }

    /** Drops other restores' staging, and returns this one's. */
    public static Set<Name> discardLeftovers(Target target, String operation, TaskDispatcher dispatcher) {
        String own = Name.stagingPrefix(operation);
        return discardWhileLeading(target, name -> !name.visible().collection().startsWith(own), dispatcher);
    }

    /** Each goes only if this leader still led after it was listed, so none is a later one's. Returns the others. */
    public static Set<Name> discardWhileLeading(Target target, Predicate<Name> unwanted, TaskDispatcher dispatcher) {
        Predicate<Name> whileLeading = name -> {
            if (!unwanted.test(name)) {
                return false;
            }
            dispatcher.check();
            return true;
        };
        return discard(target, whileLeading, target.finishRenames(whileLeading));
    }

    /** Drops the staging collections that pass {@code unwanted}, and whatever goes with them. Returns the others. It ignores the {@code unfinished}. */
    private static Set<Name> discard(Target target, Predicate<Name> unwanted, Set<Name> unfinished) {
        Map<Name, UUID> staged =
                Maps.filterKeys(target.collections(db -> true), name -> name.inStaging() && !unfinished.contains(name));
        List<Map.Entry<Name, UUID>> doomed = staged.entrySet().stream()
                .filter(collection -> unwanted.test(collection.getKey()))
                .toList();
        Switch.each(target, doomed, collection -> target.drop(collection.getKey(), collection.getValue()));
        target.clearStagingTraces(unwanted);
        Set<Name> left = new HashSet<>(staged.keySet());
        doomed.forEach(collection -> left.remove(collection.getKey()));
        return left;
    }
}
