package cutline.archive;

import cutline.base.ClusterTime;

/**
 * Where a log's holder resumes.
 *
 * @param time with {@code term} and {@code hash}, identifies the last oplog entry that was read
 * @param replayFrom the first entry of the oldest transaction undecided at that point, or else {@code time}
 */
public record LogPosition(ClusterTime time, long term, long hash, ClusterTime replayFrom) {}
