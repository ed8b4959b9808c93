package cutline.filebuild;

import cutline.run.Key;
import cutline.run.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A unit of a build's work: the documents of one source shard in one range of keys. That is a part of a large collection, or a
 * few small ones. It needs nothing from any other stretch, so any member can build it at any time.
 *
 * @param number its place in the {@link BuildPlan}
 * @param shard null if the request itself holds the documents of its one collection
 * @param bytes an estimate
 * @param shares in key order
 */
public record PlannedStretch(
        int number, @Nullable String shard, byte[] from, byte @Nullable [] to, long bytes, List<Share> shares) {
    /** @param collection its place in the request */
    public record Share(int collection, RecordIds ids) {}

    KeyRange keys() {
        return new KeyRange(new Key(from), to == null ? null : new Key(to));
    }

    /** Whether one reader can go on from {@code other} to this, with the requests that it has sent. */
    boolean follows(PlannedStretch other) {
        return shard != null && shard.equals(other.shard) && number == other.number + 1;
    }
}
