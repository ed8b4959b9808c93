package cutline.checker.record;

import java.util.List;

/**
 * A drill of every shard at one time, and what {@code status} said afterwards.
 *
 * @param documents and {@code bytes} are those of a snapshot read through mongos at that time
 * @param leftBehind whether any drill left something in its folder
 */
public record ShardProofs(long documents, long bytes, List<Command> drills, boolean leftBehind, Command status) {}
