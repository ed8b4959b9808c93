package cutline.checker.record;

import java.util.List;

/** What {@code changes --bad} said of a bad deploy's span, and all that had been written to the orders by then. */
public record DamageCount(Command changes, List<OrderWrite> writes) {
    @Override
    public String toString() {
        return changes.toString();
    }
}
