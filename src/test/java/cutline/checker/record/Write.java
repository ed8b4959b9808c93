package cutline.checker.record;

import java.time.Instant;
import java.util.List;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/**
 * One majority write or transaction. It stamps its id on each of its documents, or deletes them.
 *
 * @param after the cluster time that the request carried, so the write is later
 * @param by the reply's operation time, so the write is no later; null if the outcome is unknown
 */
public record Write(
        int id,
        List<Key> keys,
        boolean deletes,
        BsonTimestamp after,
        @Nullable BsonTimestamp by,
        Instant answered) {
    public boolean isAcknowledged() {
        return by != null;
    }

    public boolean isCertainAt(BsonTimestamp time) {
        return by != null && !Times.isBefore(time, by);
    }

    public boolean isPossibleAt(BsonTimestamp time) {
        return Times.isBefore(after, time);
    }

    /** What {@link Seen#write()} is once this has happened. */
    public int leaves() {
        return deletes ? Seen.ABSENT.write() : id;
    }

    @Override
    public String toString() {
        return "%s %d of %s after %s %s"
                .formatted(
                        deletes ? "delete" : "write",
                        id,
                        keys,
                        Times.spell(after),
                        by == null ? "with an unknown outcome" : "acknowledged at " + Times.spell(by));
    }
}
