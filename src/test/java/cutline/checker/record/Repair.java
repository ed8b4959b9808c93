package cutline.checker.record;

import java.time.Instant;
import java.util.List;
import org.bson.Document;

/**
 * An undo that is done, with all that clients had written by the time that they stopped and read the orders.
 *
 * @param firstAsked when this damage's first undo was asked for, which may be an earlier one
 * @param conflicts the answer of {@code cutline conflicts}
 */
public record Repair(
        Operation undo, Instant firstAsked, List<OrderWrite> writes, Command conflicts, List<Document> orders) {
    public boolean namesCounter() {
        return undo.request().arguments().contains("--counter");
    }

    @Override
    public String toString() {
        return "%d orders after %d writes and %s".formatted(orders.size(), writes.size(), undo);
    }
}
