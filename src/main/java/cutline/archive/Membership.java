package cutline.archive;

import cutline.base.ClusterTime;

/** A shard was in {@code config.shards} from {@code since} until just before {@code until}. */
public record Membership(String shard, ClusterTime since, ClusterTime until) {
    public boolean holdsAt(ClusterTime time) {
        return !time.isBefore(since) && time.isBefore(until);
    }
}
