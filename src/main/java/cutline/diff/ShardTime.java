package cutline.diff;

import cutline.base.ClusterTime;

/** With a key it names one write. The time alone does not, as two shards can write one {@code _id} at one time. */
public record ShardTime(String shard, ClusterTime time) {}
