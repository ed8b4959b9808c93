package cutline.restore.steps;

import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import java.util.List;
import java.util.Objects;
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
    /**
     * @param byOperator writes were blocked already, and not by a restore
     * @param asked this restore has asked for a block
     * @param since when it asked; the server then waits for open transactions, while new writes already fail
     * @param at the last moment before anything live changes
     */
    public record Block(
            boolean byOperator,
            boolean asked,
            ClusterTime since,
            @Nullable ClusterTime at) {
        public static final Block NONE = new Block(false, false, ClusterTime.MIN, null);
    }

    /**
     * Where {@link FrozenPlans} keeps the swaps.
     *
     * @param at every staging collection was as verified, and none had its live name yet
     * @param undoable whether the state at {@link Block#at} can be restored
     */
    public record Frozen(long token, int pages, ClusterTime at, boolean undoable) {}

    /**
     * @param cleanAt from when the cluster was as asked; null if the restore did not get that far
     * @param inexact how the cluster falls short of the time asked for, though the restore did all that it could
     */
    public record Verdict(
            @Nullable ClusterTime cleanAt,
            boolean refused,
            String reason,
            @Nullable String inexact) {
        boolean isSuccess() {
            return cleanAt != null && inexact == null;
        }

        String describe() {
            return inexact == null ? reason : inexact + ". " + reason;
        }
    }

    public static Rows<State> rows(Control control) {
        return new Rows<>(control.table(), "restore/state", State.class);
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

    State ledBy(long newToken) {
        return new State(operation, request, newToken, phase, placement, tasks, block, frozen, dirty, verdict);
    }

    State in(Phase next) {
        return new State(operation, request, token, next, placement, tasks, block, frozen, dirty, verdict);
    }

    State withTask(String task) {
        List<String> more =
                Stream.concat(tasks.stream(), Stream.of(task)).distinct().toList();
        return new State(operation, request, token, phase, placement, more, block, frozen, dirty, verdict);
    }

    State with(Block newBlock) {
        return new State(operation, request, token, phase, placement, tasks, newBlock, frozen, dirty, verdict);
    }

    /** The step after which there is no way back. Single documents change in one transaction, and leave nothing mixed. */
    State changing(Frozen plan) {
        Dirty mark = request.method() == Request.Method.DOCUMENTS
                ? null
                : new Dirty(operation, request.scope(), block.asked(), dirty == null ? List.of() : dirty.switchedTo());
        return new State(operation, request, token, Phase.CHANGING, placement, tasks, block, plan, mark, verdict);
    }

    State switching(ClusterTime since) {
        Frozen plan = Objects.requireNonNull(frozen);
        Frozen timed = new Frozen(plan.token(), plan.pages(), since, plan.undoable());
        return new State(operation, request, token, Phase.SWITCHING, placement, tasks, block, timed, dirty, verdict);
    }

    State switched(ClusterTime cleanAt, String remarks, @Nullable String inexact) {
        Verdict done = new Verdict(cleanAt, false, remarks, inexact);
        return new State(operation, request, token, Phase.DECIDED, placement, tasks, block, frozen, null, done);
    }

    /** The reason that is recorded also says what state the cluster is in. */
    State failed(String cause, boolean refused) {
        String cluster = dirty == null
                ? "No live data was changed"
                : "The cluster is in a mixed state: " + dirty.describe() + ". Run the restore again";
        Verdict failure = new Verdict(null, refused && !phase.changesLiveData(), cause + ". " + cluster, null);
        Dirty left = dirty != null && phase == Phase.SWITCHING ? dirty.switchingTo(request.time()) : dirty;
        return new State(operation, request, token, Phase.DECIDED, placement, tasks, block, frozen, left, failure);
    }
}
