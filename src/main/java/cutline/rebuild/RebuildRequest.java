package cutline.rebuild;

import org.jspecify.annotations.Nullable;

/**
 * @param freeOnly true if it only frees the healthy shards, which needs no new member
 * @param member the one empty member to fill, while the shard is healthy; null if the shard is lost
 */
public record RebuildRequest(
        String shard, boolean freeOnly, @Nullable String member) {}
