package cutline.restore.protocol;

import com.google.common.base.Suppliers;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.Origin;
import cutline.control.Origins;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.job.HeldLease;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Takes a restore through its {@link Phase}s. It keeps nothing in memory that its successor could not read back. */
public final class Leader {
    private final Control control;
    private final HeldLease heldLease;
    private final Target target;
    private final TargetArchive history;
    private final Leadership leadership;
    private final Route route;
    private final TaskDispatcher dispatcher;
    private final OtherClients clients;
    private final WayBack wayBack;
    private final WiderRepair widerRepair;
    private final Supplier<TargetArchive> writableHistory;

    private Leader(HeldLease heldLease, Target target, TargetArchive history, Leadership leadership, Route route) {
        this.control = history.control();
        this.heldLease = heldLease;
        this.target = target;
        this.history = history;
        this.leadership = leadership;
        this.route = route;
        this.dispatcher = new TaskDispatcher(
                control, heldLease, history.clock(), leadership, target::removedOf, route, this::blockLate);
        this.clients = new OtherClients(target, heldLease, history.clock());
        this.writableHistory = Suppliers.memoize(() -> history.provenWritable(state(), target.now(), heldLease));
        this.wayBack = new WayBack(target, writableHistory, heldLease);
        this.widerRepair = new WiderRepair(target, history, heldLease);
    }

    /**
     * Returns once the restore has ended. If it throws {@link Failure}, call {@link RestoreFinisher#fail}.
     *
     * @param check runs only for the restore's first leader: it pins what will be read, and may refuse
     */
    public static void run(
            HeldLease heldLease,
            Request request,
            Target target,
            TargetArchive history,
            Function<@Nullable Dirty, Placement> check,
            Function<State, Route> routes) {
        String operation = heldLease.lease().job();
        RestoreFinisher ending = new RestoreFinisher(target, history);
        Leadership leadership = Leadership.take(history.control(), operation, heldLease.token(), previous -> {
            if (heldLease.token() == 1
                    ? new Verdicts(history.control()).hasWaitedTooLong(operation)
                    : isUnattended(heldLease)) {
                throw new Refused(Verdicts.NOT_BEGUN);
            }
            if (previous != null && previous.phase() == Phase.DECIDED) {
                // Its write block would pass for the operator's.
                ending.complete(previous.operation());
            }
            Placement placement = check.apply(previous == null ? null : previous.dirty());
            return State.begin(operation, request, placement, previous);
        });
        history.control().cappedTables().ring("led " + operation);
        heldLease.activate();
        if (hasExpired(leadership.state(), heldLease)) {
            leadership.advance(state ->
                    state.failed("it expired, as no agent led it for " + Units.span(heldLease.unheldFor()), null));
        }
        if (!leadership.state().phase().isDecided()) {
            new Leader(heldLease, target, history, leadership, routes.apply(leadership.state())).decide();
        }
        Work.enter(WorkKind.TIDYING);
        ending.complete(operation);
    }

    /** Clients have gone on writing, and nobody expects it any more. Past the point of no return it has to be finished. */
    private static boolean hasExpired(State state, HeldLease heldLease) {
        return isUnattended(heldLease)
                && !state.phase().changesLiveData()
                && !state.phase().isDecided();
    }

    private static boolean isUnattended(HeldLease heldLease) {
        return heldLease.unheldFor().compareTo(TaskDispatcher.UNATTENDED) > 0;
    }

    private void decide() {
        try {
            target.revokeCommands();
            while (!state().phase().isDecided()) {
                Work.enter(state().phase().work());
                switch (state().phase()) {
                    case PREPARING -> prepare();
                    case BLOCKING -> blockAndFreeze();
                    case CHANGING -> change();
                    default -> switchOver();
                }
                heldLease.advanced();
            }
        } catch (PastTheBlock failure) {
            String reason = failure.getMessage() + "; " + PastTheBlock.advice(target);
            leadership.advance(state -> state.failed(reason, null));
        } catch (Failure failure) {
            String reason = String.valueOf(failure.getMessage());
            leadership.advance(state -> RestoreFinisher.stopped(target, state, reason, Refused.kindOf(failure)));
        }
    }

    private void prepare() {
        if (state().block().asked()) {
            announce("letting user writes in again, as there is more to prepare");
            new WriteBlock(control, target).apply();
            EarlierBlocks.add(control, state(), target.leadingTime());
            State.Block lifted = new State.Block(false, false, state().block().since(), null);
            leadership.advance(state -> state.with(lifted));
        }
        if (state().dirty() != null) {
            // While a failed restore's staging exists, a late rename could still put it in place.
            RestoreFinisher.discardLeftovers(target, state().operation(), dispatcher);
        }
        wayBack.checkAtStart(state(), history);
        widerRepair.check(state());
        ClusterTime began = route.blocksWrites() ? ClusterTime.MIN : target.now();
        route.prepare(dispatcher);
        // A store that takes no writes is found out before clients' are blocked.
        TargetArchive _ = writableHistory.get();
        // Only what comes after this is left to search while writes are blocked.
        route.requireStagingIntact(dispatcher);
        widerRepair.check(state());
        enterBlocking(route.blocksWrites() || hidesItsTimes() || (needsQuietScope() && isInUse(began)));
    }

    /** Clients that an earlier block has turned away have left no trace since, and will be back. */
    private boolean isInUse(ClusterTime began) {
        return EarlierBlocks.of(control, state()).isPositive() || clients.haveLatelyWrittenTo(scope(), began);
    }

    private void enterBlocking(boolean blocking) {
        boolean postponed = blocking
                && !route.blocksWrites()
                && route.canPostponeBlock(dispatcher)
                && PostponedBlock.isAllowed(control);
        if (blocking && !route.blocksWrites()) {
            heldLease.post("clients " + (hidesItsTimes() ? "may write" : "are writing") + " to " + scope()
                    + ", so user writes will be blocked for the " + (postponed ? "last round" : "switch"));
            route.requireBlockable(dispatcher);
        }
        if (blocking && WayBack.isWanted(state())) {
            // A log that is behind catches up now, and not while writes are blocked.
            wayBack.awaitLogged(state(), history.justLoggedOr(target.now()));
        }
        if (state().canLeaveMixture()) {
            clients.awaitPreparedTransactions();
        }
        boolean leftBlocked = state().isLeftBlocked();
        boolean asked = (blocking && !postponed) || leftBlocked;
        State.Block block = new State.Block(
                asked && !leftBlocked && blockedByOperator(), asked, target.now(), null, postponed ? true : null);
        leadership.advance(state -> state.with(block).in(Phase.BLOCKING));
    }

    /**
     * Whether a write to the scope during an unblocked switch would do harm. The time for undoing would lack it, and its
     * transaction could be kept in one collection and discarded in the next.
     */
    private boolean needsQuietScope() {
        return state().canLeaveMixture()
                && !state().block().isDue()
                && (!scope().isOneCollection()
                        || (WayBack.isWanted(state())
                                && writableHistory.get().archive().isPresent()));
    }

    /** A restore that release 0.3.1 left unfinished does that, and then no time would have a write that this one discards. */
    private boolean hidesItsTimes() {
        return state().canLeaveMixture() && new DirtySpans(control).hideThePresent();
    }

    private boolean blockedByOperator() {
        return new WriteBlock(control, target).isOperators();
    }

    private void blockAndFreeze() {
        TargetArchive writable = writableHistory.get();
        State.Block block = state().block();
        boolean writerExpected = route.blocksWrites() && clients.mayPassTheBlock(block.since());
        if (block.asked()) {
            announce("blocking user writes");
            new WriteBlock(control, target).apply();
        }
        if (block.at() == null) {
            State.Block timed = block.at(target.now());
            leadership.advance(state -> state.with(timed));
        }

        Optional<ClusterTime> undoAt = wayBack.confirm(state(), blockedAt());
        if (state().mayLiftBlock() && !route.isPreparedFor(dispatcher, blockedAt())) {
            leadership.advance(state -> state.in(Phase.PREPARING));
            return;
        }
        List<Swap> swaps = route.plan(dispatcher, blockedAt());
        wayBack.checkSwaps(state(), history, swaps);
        widerRepair.check(state());
        if (route.blocksWrites()) {
            clients.requireNoWriter(blockedAt(), writerExpected);
        }
        if (needsQuietScope() && clients.haveWrittenTo(scope(), blockedAt())) {
            enterBlocking(true);
            return;
        }
        if (state().canLeaveMixture()) {

            leadership.check(); // The block's budget may have run out.
            writable.beginDirtySpan(state().operation(), scope(), target.now(), this::stillUnchangedAt);
            if (undoAt.isPresent()) {
                wayBack.requireOutsideDirtySpan(blockedAt());
            }
        }
        State.Frozen frozen = freeze(state().isCopy() ? Swap.onlyAdding(swaps) : swaps, undoAt);
        leadership.advance(state -> state.changing(frozen));
    }

    /** The times up to this one are sound, and may have been offered.  */
    private ClusterTime stillUnchangedAt() {
        ClusterTime now = target.now();
        // Only a write proves that no successor has gone ahead.
        leadership.advance(UnaryOperator.identity());
        return now;
    }

    private void blockLate() {
        if (!state().block().asked()) {
            clients.awaitPreparedTransactions();
            State.Block block = new State.Block(blockedByOperator(), true, target.now(), blockedAt());
            leadership.advance(state -> state.with(block)
                    .changing(Objects.requireNonNull(state.frozen()))
                    .in(state.phase()));
        }
        announce("blocking user writes");
        new WriteBlock(control, target).apply();
    }

    private void change() {
        announce("changing live data");
        if (state().isOneTransaction()) {
            // Its commit is the proof, so no other group has a say in the outcome.
            route.change(dispatcher, blockedAt());
            leadership.advance(state -> RestoreFinisher.committed(target, state).orElseThrow());
            return;
        }
        Dirty dirty = state().dirty();
        if (dirty != null) {
            history.markDirty(dirty);
        }
        State.Frozen frozen = Objects.requireNonNull(state().frozen());
        Optional<List<Swap>> replanned = durably(() -> {
            route.change(dispatcher, blockedAt());
            return route.replan(dispatcher);
        });
        State.Frozen plan =
                replanned.map(swaps -> freeze(swaps, state().undoAt())).orElse(frozen);
        ClusterTime since = replanned.isEmpty() && route.mayWrapOplog() ? stagingIntactAt() : plan.at();
        leadership.advance(state -> state.changing(plan).switching(since));
    }

    private State.Frozen freeze(List<Swap> swaps, Optional<ClusterTime> undoAt) {
        int pages = new FrozenPlans(control).save(state(), swaps);
        return new State.Frozen(
                heldLease.token(),
                pages,
                stagingIntactAt(),
                undoAt.isPresent(),
                undoAt.filter(blockedAt()::isAfter).orElse(null));
    }

    /** The switch must find in the oplogs all that came after this time. */
    private ClusterTime stagingIntactAt() {
        ClusterTime now = target.now();
        route.requireStagingIntact(dispatcher);
        return now;
    }

    private void switchOver() {
        announce("switching");
        State.Frozen frozen = Objects.requireNonNull(state().frozen());
        List<Swap> plan = new FrozenPlans(control).load(state(), frozen);
        noteOrigins(plan);
        SentSwaps sent = new SentSwaps(control, target);
        String operation = state().operation();
        Switch swaps =
                new Switch(target, state().request().scope(), plan, route.views(), swap -> sent.send(operation, swap));
        SwitchStep step = new SwitchStep(target, route, dispatcher, leadership, blockedAt());
        SwitchStep.Proved proved = durably(() -> step.run(swaps, frozen, new MoveLimit(history.clock())));
        String inexact = step.shortfall(proved);
        ClusterTime cleanAt = proved.cleanAt();
        String remarks = Remarks.onSuccess(
                state(),
                cleanAt,
                route.remarks(),
                proved.lostWrite(),
                !scope().whole() && !hidesItsTimes(),
                plan.stream().anyMatch(swap -> swap.outgoing() != null));
        leadership.advance(state -> state.switched(cleanAt, remarks, inexact));
    }

    /** Before any collection takes its name, so that a later {@code forget} reaches what it was loaded from. */
    private void noteOrigins(List<Swap> plan) {
        List<Origin> origins = plan.stream()
                .flatMap(swap -> swap.origin(state().isCopy()).stream())
                .toList();
        if (!origins.isEmpty()) {
            Optional.ofNullable(state().request().from())
                    .or(() -> control.settings().value(Rows.ONLY).map(Settings::store))
                    .ifPresent(store -> new Origins(control).add(store, origins));
        }
    }

    /**
     * A step skips what it finds done, and that may be a change which no majority holds yet. So its result, good or bad,
     * counts only once the primaries that it looked at have made everything durable.
     */
    private <T> T durably(Supplier<T> step) {
        while (true) {
            List<String> terms = target.terms();
            try {
                T result = step.get();
                if (isDurable(terms)) {
                    return result;
                }
            } catch (Failure failure) {
                if (isDurable(terms)) {
                    throw failure;
                }
            }
            leadership.check();
        }
    }

    private boolean isDurable(List<String> terms) {
        target.awaitMajority();
        return target.terms().equals(terms);
    }

    private Scope scope() {
        return state().request().scope();
    }

    private void announce(String step) {
        heldLease.note(step);
        heldLease.post(step);
    }

    private ClusterTime blockedAt() {
        return Objects.requireNonNull(state().block().at());
    }

    private State state() {
        return leadership.state();
    }
}
