package cutline.checker.record;

import java.util.List;

/**
 * What {@code explain --members} said of a restore by files in which one member's build was failed.
 *
 * @param sound the other members of its shard
 */
public record SharedBuild(List<String> sound, Command explained) {}
