package cutline.restore.steps;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.job.Hold;
import cutline.past.LostOrder;
import cutline.restore.plan.Name;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a restore through its {@link Phase}s. It keeps nothing in memory that its successor could not read back. */
public final class Leader {

    private final Control control;
    private final Hold hold;
    private final Target target;
    private final History history;
    private final Leadership leadership;
    private final Route route;
    private final Crew crew;

    private Leader(Hold hold, Target target, History history, Leadership leadership, Route route) {
        this.control = history.control();
        this.hold = hold;
        this.target = target;
        this.history = history;
        this.leadership = leadership;
        this.route = route;
        this.crew = new Crew(control, hold, history.clock(), leadership, route, this::blockLate);
    }

    /**
     * Returns once the restore has ended. If it throws {@link Failure}, call {@link Ending#fail}.
     *
     * @param check runs only for the restore's first leader: it pins what will be read, and may refuse
     */
    public static void run(
            Hold hold,
            Request request,
            Target target,
            History history,
            Function<@Nullable Dirty, Placement> check,
            Function<State, Route> routes) {
        String operation = hold.lease().job();
        Leadership leadership = Leadership.take(history.control(), operation, hold.token(), previous -> {
            Placement placement = check.apply(previous == null ? null : previous.dirty());
            return State.begin(operation, request, placement, previous);
        });
        hold.activate();
        if (!leadership.state().phase().isDecided()) {
            new Leader(hold, target, history, leadership, routes.apply(leadership.state())).decide();
        }
        new Ending(target, history).complete(operation);
    }

    private void decide() {
        try {
            target.revokeCommands();
            while (!state().phase().isDecided()) {
                switch (state().phase()) {
                    case PREPARING -> prepare();
                    case BLOCKING -> blockAndFreeze();
                    case CHANGING -> change();
                    default -> switchOver();
                }
            }
        } catch (Failure failure) {
            leadership.advance(state -> state.failed(String.valueOf(failure.getMessage()), failure instanceof Refused));
        }
    }

    private void prepare() {
        if (state().dirty() != null) {
            // While a failed restore's staging exists, a late rename could still put it in place.
            Ending.discardLeftovers(target, state().operation(), crew);
        }
        route.prepare(crew);
        // Only what comes after this is left to search while writes are blocked.
        route.requireStagingIntact(crew);
        if (wantsUndo() && route.blocksWrites()) {
            // A log that is behind catches up now, and not while writes are blocked.
            history.awaitRestorable(state().operation(), history.justLoggedOr(target.now()), hold);
        }
        Dirty inherited = state().dirty();
        boolean leftBlocked = inherited != null && inherited.blocked();
        boolean asked = route.blocksWrites() || leftBlocked;
        State.Block block = new State.Block(asked && !leftBlocked && blockedByOperator(), asked, target.now(), null);
        leadership.advance(state -> state.with(block).in(Phase.BLOCKING));
    }

    private boolean blockedByOperator() {
        return new WriteBlock(control, target).isOperators();
    }

    private void blockAndFreeze() {
        State.Block block = state().block();
        if (block.asked()) {
            announce("blocking user writes");
            new WriteBlock(control, target).apply();
        }
        if (block.at() == null) {
            State.Block timed = new State.Block(block.byOperator(), block.asked(), block.since(), target.now());
            leadership.advance(state -> state.with(timed));
        }

        boolean undoable = wantsUndo() && history.awaitRestorable(state().operation(), blockedAt(), hold);
        State.Frozen frozen = freeze(route.plan(crew, blockedAt()), undoable);
        leadership.advance(state -> state.changing(frozen));
    }

    private void blockLate() {
        if (!state().block().asked()) {
            State.Block block = new State.Block(blockedByOperator(), true, target.now(), blockedAt());
            leadership.advance(state -> state.with(block).changing(Objects.requireNonNull(state.frozen())));
        }
        announce("blocking user writes");
        new WriteBlock(control, target).apply();
    }

    private void change() {
        announce("changing live data");
        Dirty dirty = state().dirty();
        if (dirty != null) {
            history.markDirty(dirty, blockedAt());
        }
        State.Frozen frozen = Objects.requireNonNull(state().frozen());
        Optional<List<Swap>> replanned = durably(() -> {
            route.change(crew, blockedAt());
            return route.replan(crew);
        });
        State.Frozen plan =
                replanned.map(swaps -> freeze(swaps, frozen.undoable())).orElse(frozen);
        ClusterTime since = replanned.isEmpty() && route.mayWrapOplog() ? stagingIntactAt() : plan.at();
        leadership.advance(state -> state.changing(plan).switching(since));
    }

    private State.Frozen freeze(List<Swap> swaps, boolean undoable) {
        int pages = new FrozenPlans(control).save(state(), swaps);
        return new State.Frozen(hold.token(), pages, stagingIntactAt(), undoable);
    }

    /** The switch must find in the oplogs all that came after this time. */
    private ClusterTime stagingIntactAt() {
        ClusterTime now = target.now();
        route.requireStagingIntact(crew);
        return now;
    }

    private void switchOver() {
        announce("switching");
        State.Frozen frozen = Objects.requireNonNull(state().frozen());
        Switch swaps = new Switch(target, state().request().scope(), new FrozenPlans(control).load(state(), frozen));
        ClusterTime cleanAt = durably(() -> switchAndProve(swaps, frozen));
        List<Name> unordered = route.unordered(crew);
        String inexact =
                unordered.isEmpty() ? null : "every document is restored, but " + LostOrder.describe(unordered);
        leadership.advance(
                state -> state.switched(cleanAt, Remarks.onSuccess(state, cleanAt, route.remarks()), inexact));
    }

    private ClusterTime switchAndProve(Switch swaps, State.Frozen frozen) {
        swaps.perform();
        // A command that was sent twice may still be on its way, and the next step takes some of them back.
        target.revokeCommands();
        route.finish(crew, blockedAt());
        target.revokeCommands();
        ClusterTime cleanAt = target.now();
        route.prove(crew, blockedAt());
        if (route.blocksWrites()) {
            swaps.requireNames();
            swaps.requireNoWrites(frozen);
        } else {
            swaps.requireNoWritesToStaging(frozen);
        }
        return cleanAt;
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

    /** A mixed state is not worth going back to. */
    private boolean wantsUndo() {
        return state().request().undoable() && state().dirty() == null;
    }

    private void announce(String step) {
        hold.note(step);
        hold.post(step);
    }

    private ClusterTime blockedAt() {
        return Objects.requireNonNull(state().block().at());
    }

    private State state() {
        return leadership.state();
    }
}
