package cutline.checker.record;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/**
 * One shard was lost under clients of its own, and rebuilt.
 *
 * @param sent what those clients sent
 * @param found how often each document was there afterwards, by its id
 * @param counted the counts of one shard's documents that routers gave meanwhile
 */
public record Rebuilt(
        Operation operation, List<Sent> sent, Map<String, Integer> found, Set<Long> counted, long trueCount) {
    /**
     * One increment, or a transaction of several.
     *
     * @param mayBeOnLost whether any of its documents may have been on the lost shard
     * @param by its time, if it was acknowledged
     */
    public record Sent(
            List<String> ids, boolean mayBeOnLost, @Nullable BsonTimestamp by) {}

    @Override
    public String toString() {
        return "after " + sent.size() + " writes, " + operation;
    }
}
