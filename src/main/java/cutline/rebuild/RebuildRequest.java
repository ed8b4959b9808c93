package cutline.rebuild;

/** @param freeOnly true if it only frees the healthy shards, which needs no new member */
public record RebuildRequest(String shard, boolean freeOnly) {}
