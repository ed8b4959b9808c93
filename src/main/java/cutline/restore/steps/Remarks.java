package cutline.restore.steps;

import cutline.base.ClusterTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What the operator is told of a restore that succeeded. */
final class Remarks {
    private Remarks() {}

    static String onSuccess(State state, ClusterTime cleanAt, List<String> ofRoute) {
        ClusterTime blockedAt = Objects.requireNonNull(state.block().at());
        List<String> remarks = new ArrayList<>(ofRoute);
        if (state.block().byOperator()) {
            remarks.add("User writes were blocked before the restore, and still are.");
        } else if (state.block().asked()) {
            remarks.add("User writes were blocked for under "
                    + (cleanAt.seconds() - state.block().since().seconds() + 2) + " s.");
        }
        remarks.add(
                Objects.requireNonNull(state.frozen()).undoable()
                        ? "To undo it, restore to " + blockedAt + "."
                        : "The moment just before it was not confirmed as restorable.");
        return String.join(" ", remarks);
    }
}
