package cutline.restore.protocol;

import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/** The terms of tasks that need more than a name. Each is written once, so a leader and its successor cannot give different ones. */
public final class TaskArguments {
    private final Rows<Order> rows;
    private final Rows<State> states;
    private final String operation;

    /** @param collections by the UUIDs that they had at the time restored */
    public record Order(ClusterTime horizon, List<UUID> collections) {}

    public TaskArguments(Control control, String operation) {
        this.rows = new Rows<>(control.table(), "restore/orders/" + operation + "/", Order.class);
        this.states = State.rows(control);
        this.operation = operation;
    }

    /** The task's order, which is {@code proposal} unless it has one already. */
    public Order fix(String task, Supplier<Order> proposal) {
        return find(task)
                .or(() -> rows.insert(task, proposal.get()).map(Row::value))
                .orElseGet(() -> require(task));
    }

    public Optional<Order> find(String task) {
        return rows.value(task);
    }

    /** Orders are discarded at the end, and a stale leader could then write one anew, with a horizon that no fence stops. */
    public Order require(String task) {
        return find(task).filter(_ -> isUndecided()).orElseThrow(() -> new Fenced("the restore has ended", 0));
    }

    private boolean isUndecided() {
        return states.value(Rows.ONLY)
                .filter(state ->
                        state.operation().equals(operation) && !state.phase().isDecided())
                .isPresent();
    }

    void discard() {
        rows.deleteAll();
    }
}
