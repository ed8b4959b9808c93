package cutline.control;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The member that a group's part waits for.
 *
 * @param reason a clause about that member, such as "it is restarting"
 * @param left the member's own estimate, if it has one
 */
public record Holdup(String member, String reason, @Nullable Duration left) {}
