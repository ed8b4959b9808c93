package cutline.standby.protocol;

import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.store.StoreAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The moves that an operator makes. Each can be repeated after an error. */
public record StandbyOrders(Control control, String operation) {
    private static final String REPLACED = "another promotion has taken its place";

    public void pause() {
        change(state ->
                state.phase() == StandbyPhase.PAUSED ? state : standingBy(state).in(StandbyPhase.PAUSED, null));
    }

    /** {@code told} is the reason for the pause that the operator has seen. */
    public void resume(@Nullable String told) {
        change(state -> {
            if (standingBy(state).phase() == StandbyPhase.FOLLOWING) {
                return state;
            }
            if (!Objects.equals(state.reason(), told)) {
                throw new Refused("the standby has been paused again meanwhile; see 'cutline status'");
            }
            return state.resumed();
        });
    }

    /** For a source that has moved to a copy of its store. */
    public void follow(StoreAddress store) {
        change(state ->
                store.equals(state.movedTo()) ? state : standingBy(state).following(store));
    }

    public void promote(Promotion promotion) {
        change(state -> state.attempt() != null && state.promotion().equals(promotion)
                ? state
                : standingBy(state).promoting(promotion));
    }

    /** Takes back a promotion that has named nothing yet. */
    public Result cancel(String by) {
        change(state -> {
            if (!state.phase().isTentative()) {
                throw new Refused(
                        "the standby is " + state.phase().label()
                                + ", so there is no promotion that can be cancelled; 'cutline standby abandon' ends the standby");
            }
            return state.stopped("cancelled by " + by);
        });
        return new Result(operation, Operation.Kind.STANDBY, false, null, "its promotion was cancelled by " + by, 0, 0);
    }

    /** It also ends a promotion that is stuck, as when the source's store has gone. */
    public void abandon(String by) {
        String why = "abandoned by " + by;
        String halfWay = why + " part-way through a promotion";
        change(state -> switch (state.phase()) {
            case STARTING -> state.in(StandbyPhase.CLOSING, why);
            case FOLLOWING, PAUSED -> state.in(StandbyPhase.ABANDONING, why);
            case PLANNING, MOVING -> state.stopped(why).in(StandbyPhase.ABANDONING, why);
            case NAMING, ROUTING, PROVING -> state.stopped(why).in(StandbyPhase.ABANDONING, halfWay);
            case FAILED -> state.in(StandbyPhase.ABANDONING, halfWay);
            case ABANDONING, CLOSING, OPENING, ENDED -> state;
        });
    }

    /** Empty while {@code promotion} is under way. */
    public Optional<Result> outcomeOf(Promotion promotion) {
        // First, so that the state is no older than the result.
        Optional<Result> result = control.operations().result(operation);
        StandbyState state = StandbyState.of(control, operation).orElse(null);
        if (state != null && state.attempt() != null) {
            String refusal =
                    state.promotion().equals(promotion) ? state.attempt().refusal() : REPLACED;
            if (refusal != null) {
                return Optional.of(refused(promotion, refusal));
            }
            if (state.phase() == StandbyPhase.FAILED) {
                return Optional.of(state.failure());
            }
        }
        return result.map(ended -> outcomeOf(promotion, ended));
    }

    /** What the standby's result says of {@code promotion}, for a caller that can no longer read its state. */
    public Result outcomeOf(Promotion promotion, Result ended) {
        return ended.done() && !promotion.time().equals(ended.time()) ? refused(promotion, REPLACED) : ended;
    }

    private Result refused(Promotion promotion, String why) {
        return new Result(operation, Operation.Kind.STANDBY, false, promotion.time(), why, 0, 0, true, null);
    }

    private static StandbyState standingBy(StandbyState state) {
        if (!state.phase().standsBy()) {
            throw new Refused(
                    Refused.Kind.CONFLICT, "the standby is " + state.phase().label() + "; see 'cutline status'");
        }
        return state;
    }

    private void change(UnaryOperator<StandbyState> change) {
        Rows<StandbyState> rows = StandbyState.rows(control);
        while (true) {
            Optional<Row<StandbyState>> row = rows.get(Rows.ONLY);
            Optional<StandbyState> own =
                    row.map(Row::value).filter(state -> state.operation().equals(operation));
            if (own.isEmpty() && !control.operations().isRunning(operation)) {
                throw new Refused("standby " + operation + " has ended");
            }
            // Also if nothing changes, as only a write shows that the reading was not stale.
            if (rows.writeOver(row, Rows.ONLY, change.apply(own.orElseGet(() -> StandbyState.starting(operation))))
                    .isPresent()) {
                return;
            }
        }
    }
}
