package cutline.checker.record;

import java.time.Instant;
import java.util.List;
import org.bson.BsonTimestamp;

/**
 * Something that Cutline had saved, or would have, and that the checker destroyed.
 *
 * @param from when it was destroyed
 * @param until when the next backup was done
 * @param after the last time that did not depend on it
 * @param before the time of that next backup
 * @param objects the keys that were deleted, relative to the store's prefix
 */
public record Loss(
        Kind kind, Instant from, Instant until, BsonTimestamp after, BsonTimestamp before, List<String> objects) {
    public enum Kind {
        DELETED_IMAGE,
        OLD_BUCKET,
        OLD_DISKS,
        LOST_SHARD,
        LOST_CONFIG
    }

    public boolean took(BsonTimestamp time) {
        return Times.isBefore(after, time) && Times.isBefore(time, before);
    }

    /** What an old bucket lacks is still in the oplogs, so it is owed again after the next backup. */
    public boolean excusesLackOf(BsonTimestamp time, Command command) {
        return took(time)
                && (kind == Kind.OLD_BUCKET
                        ? overlaps(command)
                        : command.ended().isAfter(from));
    }

    public boolean excusesCopying(Command command) {
        return kind != Kind.OLD_BUCKET && kind != Kind.LOST_SHARD && overlaps(command);
    }

    public boolean overlaps(Command command) {
        return command.ended().isAfter(from) && command.started().isBefore(until);
    }
}
