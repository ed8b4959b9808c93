package cutline.restore.protocol;

import cutline.base.ClusterTime;
import cutline.base.DocumentValues;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest restore's progress. There is one such row and it is never deleted, so a single compare-and-set decides
 * between a leader and its successor, and between {@code cancel} and the first live change.
 *
 * @param token of the only leader that may move it on
 * @param tasks what has been given to the groups' holders so far, in order
 * @param dirty outlasts the restore that set it
 */
public record State(
        String operation,
        Request request,
        long token,
        Phase phase,
        Placement placement,
        List<String> tasks,
        Block block,
        @Nullable Frozen frozen,
        @Nullable Dirty dirty,
        @Nullable Verdict verdict) {
    public State {
        dirty = dirty == null ? null : dirty.completedFrom(operation, request);
    }

    /**
     * @param byOperator writes were blocked already, and not by a restore
     * @param asked this restore has asked for a block
     * @param since when it asked; the server then waits for open transactions, while new writes already fail
     * @param at the last moment before anything live changes
     * @param postponed true if clients are writing to the scope, and the route is to ask for the block when little is left to do
     */
    public record Block(
            boolean byOperator,
            boolean asked,
            ClusterTime since,
            @Nullable ClusterTime at,
            @Nullable Boolean postponed) {
        public static final Block NONE = new Block(false, false, ClusterTime.MIN, null);

        public Block(boolean byOperator, boolean asked, ClusterTime since, @Nullable ClusterTime at) {
            this(byOperator, asked, since, at, null);
        }

        /** Whether the restore must not switch without the block. */
        public boolean isDue() {
            return asked || Boolean.TRUE.equals(postponed);
        }

        /** Whether it was asked for after live data had begun to change. */
        public boolean isLate() {
            return at != null && since.isAfter(at);
        }

        /** Both times are whole seconds, and lifting the block takes a moment. */
        Duration longestIfOverAt(ClusterTime cleanAt) {
            return Duration.ofSeconds(cleanAt.seconds() - since.seconds() + 2);
        }

        Block at(ClusterTime time) {
            return new Block(byOperator, asked, since, time, postponed);
        }
    }

    /**
     * Where {@link FrozenPlans} keeps the swaps.
     *
     * @param at every staging collection was as verified, and none had its live name yet
     * @param undoable whether the state at {@link Block#at} can be restored
     * @param sameAt set if that rests on an earlier time, since which the scope had not changed
     */
    public record Frozen(
            long token,
            int pages,
            ClusterTime at,
            boolean undoable,
            @Nullable ClusterTime sameAt) {
        public Frozen(long token, int pages, ClusterTime at, boolean undoable) {
            this(token, pages, at, undoable, null);
        }
    }

    /**
     * @param cleanAt from when the cluster was as asked; null if the restore did not get that far
     * @param inexact how the cluster falls short of the time asked for, though the restore did all that it could
     * @param cancelled true if {@code cancel} decided it
     */
    public record Verdict(
            @Nullable ClusterTime cleanAt,
            boolean refused,
            String reason,
            @Nullable String inexact,
            @Nullable Boolean cancelled,
            Refused.@Nullable Kind refusal) {
        boolean isCancelled() {
            return Boolean.TRUE.equals(cancelled);
        }

        public boolean isSuccess() {
            return cleanAt != null && inexact == null;
        }

        Verdict withoutIds() {
            return new Verdict(cleanAt, refused, DocumentValues.removeFrom(reason), inexact, cancelled, refusal);
        }

        String describe() {
            return inexact == null ? reason : inexact + ". " + reason;
        }
    }

    public static Rows<State> rows(Control control) {
        return new Rows<>(control.table(), "restore/state", State.class);
    }

    /** Whether the latest restore is past preparing and not yet decided, so that writes may be blocked. */
    public static boolean holdsUpClients(Control control) {
        return rows(control)
                .value(Rows.ONLY)
                .map(State::phase)
                .filter(phase -> phase != Phase.PREPARING && !phase.isDecided())
                .isPresent();
    }

    /** Takes over what {@code previous} left undone. */
    public static State begin(String operation, Request request, Placement placement, @Nullable State previous) {
        Dirty inherited = previous == null ? null : previous.dirty();
        return new State(
                operation, request, 0, Phase.PREPARING, placement, List.of(), Block.NONE, null, inherited, null);
    }

    public boolean wantsWritesBlocked() {
        return block.byOperator() || (block.asked() && !phase.isDecided()) || (dirty != null && dirty.blocked());
    }

    /** Before the first live change: whether an earlier restore's mixture needs the block. */
    boolean isLeftBlocked() {
        return dirty != null && dirty.blocked();
    }

    boolean mayLiftBlock() {
        return block.asked() && !block.byOperator() && !isLeftBlocked();
    }

    State ledBy(long newToken) {
        return new State(operation, request, newToken, phase, placement, tasks, block, frozen, dirty, verdict);
    }

    State in(Phase next) {
        return new State(operation, request, token, next, placement, tasks, block, frozen, dirty, verdict);
    }

    /** For one that has ended. An id may name a person, who may ask to be erased. */
    State withoutIds() {
        // Until then the result may be yet to be recorded.
        Verdict left = phase == Phase.SWEPT && verdict != null ? verdict.withoutIds() : verdict;
        return new State(operation, request.withoutIds(), token, phase, placement, tasks, block, frozen, dirty, left);
    }

    State withTask(String task) {
        List<String> more =
                Stream.concat(tasks.stream(), Stream.of(task)).distinct().toList();
        return new State(operation, request, token, phase, placement, more, block, frozen, dirty, verdict);
    }

    State with(Block newBlock) {
        return new State(operation, request, token, phase, placement, tasks, newBlock, frozen, dirty, verdict);
    }

    /** Single documents change in one transaction, and a copy replaces nothing. */
    boolean canLeaveMixture() {
        return !isOneTransaction() && !isCopy();
    }

    /** Once the plan is frozen, the time that undoes it, if one is known to be restorable. */
    Optional<ClusterTime> undoAt() {
        Frozen plan = Objects.requireNonNull(frozen);
        return Optional.ofNullable(plan.sameAt() == null ? block.at() : plan.sameAt())
                .filter(_ -> plan.undoable());
    }

    /** Whether it is a rewind of a part, and began to change live data with no block. */
    boolean hasRewoundAmongClients() {
        return request.method() == Request.Method.REWIND
                && frozen != null
                && !request.scope().whole()
                && (!block.asked() || block.isLate());
    }

    boolean isOneTransaction() {
        return request.method() == Request.Method.DOCUMENTS;
    }

    /** Whether it restores under a new name. */
    boolean isCopy() {
        return request.scope().as() != null;
    }

    /** Whether its holders may still send commands that change the cluster. */
    public boolean isAtWork() {
        return !phase.isDecided();
    }

    /** The step after which there is no way back. */
    State changing(Frozen plan) {
        Dirty mark = canLeaveMixture()
                ? new Dirty(
                        operation,
                        request.scope(),
                        block.asked() && !block.byOperator(),
                        dirty == null ? List.of() : dirty.switchedTo(),
                        request.users())
                : null;
        return new State(operation, request, token, Phase.CHANGING, placement, tasks, block, plan, mark, verdict);
    }

    State switching(ClusterTime since) {
        Frozen plan = Objects.requireNonNull(frozen);
        Frozen timed = new Frozen(plan.token(), plan.pages(), since, plan.undoable(), plan.sameAt());
        return new State(operation, request, token, Phase.SWITCHING, placement, tasks, block, timed, dirty, verdict);
    }

    State switched(ClusterTime cleanAt, String remarks, @Nullable String inexact) {
        Verdict done = new Verdict(cleanAt, false, remarks, inexact, null, null);
        return new State(operation, request, token, Phase.DECIDED, placement, tasks, block, frozen, null, done);
    }

    /** The mixture that this restore left counts as the cluster's proper state from {@code cleanAt} on. */
    State accepted(ClusterTime cleanAt) {
        Block lifting =
                new Block(block.byOperator(), Objects.requireNonNull(dirty).blocked(), block.since(), block.at());
        return with(lifting).switched(cleanAt, "", "it failed, and the state that it left was accepted");
    }

    /** @param refusal null unless it was refused */
    State failed(String cause, Refused.@Nullable Kind refusal) {
        return failed(cause, refusal, null);
    }

    State cancelled(String cause) {
        return failed(cause, null, true);
    }

    /** The reason that is recorded also says what state the cluster is in. */
    private State failed(String cause, Refused.@Nullable Kind refusal, @Nullable Boolean cancelled) {
        // Clients may have written to what has its name already, so that is not for a restore to drop.
        String unharmed = isCopy() && phase == Phase.SWITCHING
                ? (request.users()
                                ? "Users and roles may be partly restored, so run it again"
                                : "No existing data was changed")
                        + ". Part of the copy may be in "
                        + request.scope().as()
                        + ", with any writes that clients have made to it; drop it, or choose another name"
                : "No live data was changed";
        String cluster = dirty == null
                ? unharmed
                : "The cluster is in a mixed state: " + dirty.describe()
                        + ". Run the restore again, or keep this state with 'cutline accept-dirty'";
        Refused.Kind kind = phase.changesLiveData() ? null : refusal;
        Verdict failure = new Verdict(null, kind != null, cause + ". " + cluster, null, cancelled, kind);
        Dirty left = dirty != null && phase == Phase.SWITCHING ? dirty.switchingTo(request.time()) : dirty;
        return new State(operation, request, token, Phase.DECIDED, placement, tasks, block, frozen, left, failure);
    }
}
