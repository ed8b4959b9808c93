package cutline.archive;

import cutline.base.ClusterTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What has been added to an epoch since it ended, from a member that was away then. Its slices follow those of later epochs in
 * the chain, so it is kept apart from the epoch's own end: a release that would not find them offers none of its times.
 *
 * @param shards as in {@link Epoch}
 * @param position where to read on; null once no more will come
 * @param storedBy how far the running log had been read when the last of these slices was stored
 */
public record LatePart(
        ClusterTime settled,
        List<Membership> shards,
        @Nullable LogPosition position,
        ClusterTime storedBy) {
    public LatePart closed() {
        return new LatePart(settled, shards, null, storedBy);
    }
}
