package cutline.standby.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The one row that says what a standby is doing. It stays after the end, so that a stale leader cannot start it anew.
 *
 * @param turn rises with each change of phase or store. A shard answers for a turn, and never acts on an earlier one
 * @param since a time on this cluster from before the first copy. It ranks the shards' fences
 * @param reason why it is paused, has failed or is closing. Null for a pause that the operator asked for
 * @param loadsAllowedThrough a shard that met an {@link Obstacle} up to this turn may load everything anew
 * @param movedTo the source's store, if that is no longer the one in the {@link StandbyRequest}
 */
public record StandbyState(
        String operation,
        StandbyPhase phase,
        long turn,
        ClusterTime since,
        Sighting source,
        @Nullable Attempt attempt,
        @Nullable String reason,
        long loadsAllowedThrough,
        @Nullable StoreAddress movedTo) {

    /**
     * What the leader last saw in the source's store.
     *
     * @param horizon the end of its restorable window
     * @param problem why that time could not be promoted, or no later one will come
     * @param outdated set from a resume until the leader has looked again
     */
    public record Sighting(
            ClusterTime horizon,
            List<Pairing> pairs,
            @Nullable String problem,
            @Nullable Boolean outdated) {
        public Sighting(ClusterTime horizon, List<Pairing> pairs, @Nullable String problem) {
            this(horizon, pairs, problem, null);
        }

        /** A horizon from before a pause may have expired, and a load at it would be a second obstacle. */
        boolean canBeFollowed() {
            return outdated == null && !horizon.equals(ClusterTime.MIN);
        }
    }

    /**
     * The latest promotion.
     *
     * @param from the phase to go back to
     * @param refusal why it went back
     * @param namedAt a time on this cluster from just before the point of no return
     * @param remarks what the operator should know of its success
     */
    public record Attempt(
            Promotion promotion,
            StandbyPhase from,
            @Nullable String refusal,
            ClusterTime namedAt,
            List<String> remarks) {}

    public static Rows<StandbyState> rows(Control control) {
        return new Rows<>(control.table(), "standby/state", StandbyState.class);
    }

    /** Empty until that operation's first leader has begun. */
    public static Optional<StandbyState> of(Control control, String operation) {
        return rows(control).value(Rows.ONLY).filter(state -> state.operation.equals(operation));
    }

    public static StandbyState starting(String operation) {
        Sighting nothing = new Sighting(ClusterTime.MIN, List.of(), null);
        return new StandbyState(operation, StandbyPhase.STARTING, 1, ClusterTime.MIN, nothing, null, null, 0, null);
    }

    public Promotion promotion() {
        return requireNonNull(attempt).promotion();
    }

    public ClusterTime namedAt() {
        return requireNonNull(attempt).namedAt();
    }

    /** The group that {@code shard} mirrors, if that counts. */
    public Optional<Group> sourceOf(String shard) {
        return counted().stream()
                .filter(pair -> pair.target().equals(shard))
                .map(Pairing::source)
                .findAny();
    }

    public List<Pairing> counted() {
        return source.pairs().stream().filter(Pairing::counts).toList();
    }

    StandbyState in(StandbyPhase next) {
        return in(next, reason);
    }

    StandbyState in(StandbyPhase next, @Nullable String why) {
        Preconditions.checkState(phase.successors().contains(next), "%s does not lead to %s", phase, next);
        return new StandbyState(operation, next, turn + 1, since, source, attempt, why, loadsAllowedThrough, movedTo);
    }

    StandbyState begunAt(ClusterTime now) {
        return new StandbyState(operation, phase, turn, now, source, attempt, reason, loadsAllowedThrough, movedTo)
                .in(StandbyPhase.FOLLOWING);
    }

    public StandbyState seeing(Sighting seen) {
        return new StandbyState(operation, phase, turn, since, seen, attempt, reason, loadsAllowedThrough, movedTo);
    }

    /** Only an operator who has been told of an obstacle allows a load. */
    StandbyState resumed() {
        long allowed = reason == null ? loadsAllowedThrough : turn;
        Sighting old = new Sighting(source.horizon(), source.pairs(), source.problem(), true);
        return new StandbyState(operation, phase, turn, since, old, attempt, null, allowed, movedTo)
                .in(StandbyPhase.FOLLOWING);
    }

    StandbyState following(StoreAddress store) {
        return new StandbyState(operation, phase, turn + 1, since, source, attempt, reason, loadsAllowedThrough, store);
    }

    /** A holder reads one store for as long as it lasts. */
    void requireMovedTo(@Nullable StoreAddress opened) {
        if (!Objects.equals(movedTo, opened)) {
            throw new Fenced("the standby follows another store now", 0);
        }
    }

    StandbyState promoting(Promotion promotion) {
        return with(new Attempt(promotion, phase, null, ClusterTime.MIN, List.of()))
                .in(StandbyPhase.PLANNING);
    }

    StandbyState planned(List<Pairing> pairs, List<String> remarks) {
        return with(new Attempt(promotion(), requireNonNull(attempt).from(), null, ClusterTime.MIN, remarks))
                .seeing(new Sighting(source.horizon(), pairs, source.problem()))
                .in(StandbyPhase.MOVING);
    }

    StandbyState naming(ClusterTime now) {
        Attempt moved = requireNonNull(attempt);
        return with(new Attempt(moved.promotion(), moved.from(), null, now, moved.remarks()))
                .in(StandbyPhase.NAMING, null);
    }

    /** Where a promotion that cannot go on leaves it. */
    StandbyState stopped(String why) {
        if (!phase.isTentative()) {
            return in(StandbyPhase.FAILED, why);
        }
        StandbyPhase from = requireNonNull(attempt).from();
        // The pairs are those of the promotion's time, and do not go with the horizon.
        return with(new Attempt(promotion(), from, why, ClusterTime.MIN, List.of()))
                .seeing(new Sighting(ClusterTime.MIN, source.pairs(), null))
                .in(from);
    }

    /** What the sender of a promotion that stopped half-way is told. */
    Result failure() {
        return new Result(operation, Operation.Kind.STANDBY, false, promotion().time(), reason, 0, 0);
    }

    private StandbyState with(Attempt changed) {
        return new StandbyState(operation, phase, turn, since, source, changed, reason, loadsAllowedThrough, movedTo);
    }
}
