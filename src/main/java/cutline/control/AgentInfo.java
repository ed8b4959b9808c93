package cutline.control;

import cutline.archive.Group;
import java.time.Duration;

/**
 * An agent's heartbeat. Its row's age says whether the agent is alive.
 *
 * @param memberState PRIMARY, SECONDARY and so on, or UNREACHABLE
 * @param lag how far its member is behind the group's newest write
 * @param version of Cutline
 */
public record AgentInfo(String host, Group group, String memberState, Duration lag, String version) {
    public static final Duration HEARTBEAT = Duration.ofSeconds(15);
    public static final Duration MISSING_AFTER = Duration.ofSeconds(40);
}
