package cutline.past;

import java.util.List;

/** One shard at one time, by its name in {@code config.shards}. A plain replica set is its own only shard. */
public record ShardAt(String name, List<String> zones) {}
