package cutline.restore.protocol;

import cutline.base.ClusterTime;
import cutline.past.Name;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * One way to bring the target to the time asked for. The leader calls the steps in the order given here. A successor
 * repeats the step that was cut short, so each must be safe to repeat, also while a stale holder still runs it.
 * Throwing {@link cutline.base.Failure} fails the restore.
 */
public interface Route {
    /** Whether user writes are blocked from {@link #plan} until the outcome is recorded. */
    boolean blocksWrites();

    /** Clients are still writing. It may change nothing live. */
    void prepare(TaskDispatcher dispatcher);

    /**
     * False if what clients did up to {@code blockedAt} calls for more than a moment of staging. The leader then lifts the block,
     * and goes back to {@link #prepare}. It does not ask where it could not lift the block.
     */
    default boolean isPreparedFor(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        return true;
    }

    /**
     * Says what becomes of every collection in the restore's scope; one that is not listed fails the proof. It may change
     * nothing live. The target's own log, if it keeps one, is stored through {@code blockedAt}.
     */
    List<Swap> plan(TaskDispatcher dispatcher, ClusterTime blockedAt);

    /** Fails if a client has changed, before the call, what is staged. The leader calls it after several of the steps. */
    default void requireStagingIntact(TaskDispatcher dispatcher) {}

    /** Refuses if a block, which the route itself does not need, would have to wait for another client's long command. */
    default void requireBlockable(TaskDispatcher dispatcher) {}

    /**
     * Whether {@link #change} has more than a moment's work, and can do most of it among clients. If the block is then {@linkplain
     * State.Block#isDue due}, it must ask for it, and prove its work afterwards.
     */
    default boolean canPostponeBlock(TaskDispatcher dispatcher) {
        return false;
    }

    /** Whether {@link #change} can write so much that an oplog loses what came before. */
    default boolean mayWrapOplog() {
        return false;
    }

    /** Live changes that come before the swaps. The cluster is marked dirty. */
    void change(TaskDispatcher dispatcher, ClusterTime blockedAt);

    /** The plan that replaces the frozen one, if {@link #change} has had to stage more. */
    default Optional<List<Swap>> replan(TaskDispatcher dispatcher) {
        return Optional.empty();
    }

    /** The names that {@link #finish} gives to views. */
    default Set<Name> views() {
        return Set.of();
    }

    /** Live changes that come after the swaps. */
    void finish(TaskDispatcher dispatcher, ClusterTime blockedAt);

    /** The route's own proof. It runs after the moment for which success is claimed, so that it covers that moment. */
    default void prove(TaskDispatcher dispatcher, ClusterTime blockedAt) {}

    /** Part of the proof: describes a client's write on top of what {@link #change} restored. It denies success. */
    default Optional<String> laterWrite(TaskDispatcher dispatcher) {
        return Optional.empty();
    }

    /**
     * After {@link #finish}: describes a client's change to a definition, after {@code blockedAt}, that the restore has discarded.
     *
     * @param exposed the collections that it has discarded, or has rewritten while clients could write
     */
    default Optional<String> lostDefinition(ClusterTime blockedAt, Set<UUID> exposed) {
        return Optional.empty();
    }

    /** Sentences for the operator, once the restore has succeeded. */
    List<String> remarks();

    /** One group's part of a task that a step gave to the {@link TaskDispatcher}. Every group's holder runs it, the leader too. */
    void work(TaskRun taskRun);

    /** Frees what this holder keeps locally. */
    default void close() {}
}
