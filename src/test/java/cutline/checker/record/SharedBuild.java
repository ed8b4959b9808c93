package cutline.checker.record;

import java.util.Map;

/**
 * A restore by files in which one member's build was failed.
 *
 * @param fromPeers the bytes that {@code explain} shows for each other member of its shard
 */
public record SharedBuild(String restore, Map<String, Long> fromPeers) {}
