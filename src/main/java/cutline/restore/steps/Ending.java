package cutline.restore.steps;

import com.google.common.collect.Maps;
import cutline.base.Failure;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.restore.plan.Name;
import cutline.restore.plan.Placement;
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

/** Ends a restore. It needs no lease: the leader, {@code cancel} and any agent may all be at it at once. */
public final class Ending {
    private static final Duration SWEEP_AFTER = Duration.ofSeconds(10);

    private final Target target;
    private final History history;
    private final Control control;
    private final Rows<State> states;

    public Ending(Target target, History history) {
        this.target = target;
        this.history = history;
        this.control = history.control();
        this.states = State.rows(control);
    }

    /** Refused once live data has begun to change. */
    public void cancel(Operation operation, String reason) {
        decideFailed(operation, reason, false, state -> {
            if (state.phase().changesLiveData()) {
                throw new Refused("restore " + operation.id() + " has begun to change live data, and stopping it now"
                        + " would leave a mixture; let it finish, then restore to "
                        + state.block().at() + " to undo it");
            }
            return true;
        });
        complete(operation.id());
    }

    /** For the leader with {@code token}. It does nothing if a newer one has taken over. */
    public void fail(Operation operation, long token, String reason, boolean refused) {
        decideFailed(operation, reason, refused, state -> state.token() <= token);
        complete(operation.id());
    }

    /** Mends what a holder that died or was replaced has left. The leading group's agents call it every few seconds. */
    public void repair() {
        Row<State> row = states.get(Rows.ONLY).orElse(null);
        if (row == null) {
            return;
        }
        State state = row.value();
        if (new WriteBlock(control, target).repair()) {
            control.bulletin()
                    .post(
                            state.operation(),
                            "agent",
                            "corrected the write block, as a command for it was late or unanswered");
        }
        if (state.phase() == Phase.SWEPT) {
            history.mirror(state);
        } else if (state.phase().isDecided() && row.age().compareTo(SWEEP_AFTER) > 0) {
            complete(state.operation());
            target.revokeCommands();
            dropStaging(state);
            release(state);
            advance(state, Phase.ENDED, Phase.SWEPT);
        }
    }

    /** Acts on the decided outcome, and then reports it. */
    void complete(String operation) {
        State state = states.value(Rows.ONLY).orElse(null);
        if (state == null
                || !state.operation().equals(operation)
                || !state.phase().isDecided()) {
            return;
        }
        State.Verdict verdict = Objects.requireNonNull(state.verdict());
        if (state.phase() == Phase.DECIDED) {
            actOn(state, verdict);
            advance(state, Phase.DECIDED, Phase.ENDED);
        }
        control.operations().finish(result(state, verdict));
    }

    private void actOn(State state, State.Verdict verdict) {
        if (state.block().asked()) {
            new WriteBlock(control, target).apply();
        }
        history.mirror(state);
        if (verdict.cleanAt() != null) {
            history.markClean(verdict.cleanAt());
        }
        try {
            if (verdict.cleanAt() == null) {
                target.revokeCommands();
                dropStaging(state);
            } else {
                target.resumeExpiry();
            }
            release(state);
        } catch (Failure | StoreUnavailable e) {
            // What made the restore fail may also stop the tidying, and must not keep the lock from being freed.
            control.bulletin().post(state.operation(), "agent", "will tidy up later: " + e.getMessage());
        }
    }

    private void advance(State state, Phase from, Phase to) {
        states.update(
                Rows.ONLY,
                latest -> latest.operation().equals(state.operation()) && latest.phase() == from
                        ? latest.in(to)
                        : latest);
    }

    private void decideFailed(Operation operation, String reason, boolean refused, Predicate<State> allowed) {
        while (true) {
            Optional<Row<State>> row = states.get(Rows.ONLY);
            if (!control.operations().isRunning(operation.id())) {
                return;
            }
            Optional<State> last = row.map(Row::value);
            State state = last.filter(own -> own.operation().equals(operation.id()))
                    .orElseGet(() -> State.begin(
                            operation.id(),
                            Records.fromDocument(operation.request(), Request.class),
                            Placement.NONE,
                            last.orElse(null)));
            if (state.phase().isDecided() || !allowed.test(state)) {
                return;
            }
            State failed = state.failed(reason, refused);
            if (states.writeOver(row, Rows.ONLY, failed).isPresent()) {
                return;
            }
        }
    }

    private void release(State state) {
        new FrozenPlans(control).discard(state.operation());
        new Orders(control, state.operation()).discard();
        new Outlines(control, state.operation()).discard();
        history.unpin(state);
    }

    private void dropStaging(State state) {
        String prefix = Name.stagingPrefix(state.operation());
        discard(target, name -> name.visible().collection().startsWith(prefix));
    }

    /**
     * Drops other restores' staging, and returns this one's. Each goes only if this leader still led after it was listed, so
     * none is a later one's.
     */
    public static Set<Name> discardLeftovers(Target target, String operation, Crew crew) {
        String own = Name.stagingPrefix(operation);
        return discard(target, name -> {
            boolean foreign = !name.visible().collection().startsWith(own);
            if (foreign) {
                crew.check();
            }
            return foreign;
        });
    }

    /** Drops the staging collections that pass {@code unwanted}, and whatever goes with them. Returns the others. */
    private static Set<Name> discard(Target target, Predicate<Name> unwanted) {
        Map<Name, UUID> staged = Maps.filterKeys(target.collections(db -> true), Name::inStaging);
        List<Map.Entry<Name, UUID>> doomed = staged.entrySet().stream()
                .filter(collection -> unwanted.test(collection.getKey()))
                .toList();
        Switch.each(target, doomed, collection -> target.drop(collection.getKey(), collection.getValue()));
        target.clearStagingTraces(unwanted);
        Set<Name> left = new HashSet<>(staged.keySet());
        doomed.forEach(collection -> left.remove(collection.getKey()));
        return left;
    }

    private Result result(State state, State.Verdict verdict) {
        long bytesRead = control.leases().of(state.operation()).stream()
                .map(Row::value)
                .map(Lease::progress)
                .mapToLong(progress -> progress.bytesRead())
                .sum();
        return new Result(
                state.operation(),
                Operation.Kind.RESTORE,
                verdict.isSuccess(),
                state.request().time(),
                verdict.describe(),
                bytesRead,
                0,
                verdict.refused());
    }
}
