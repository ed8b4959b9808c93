package cutline.checker.record;

import java.util.List;

/**
 * What a client of {@code open} read, beside a snapshot read through mongos at that time.
 *
 * @param leftBehind whether its folder was still there after SIGTERM
 */
public record Served(String command, List<String> differences, boolean leftBehind) {}
