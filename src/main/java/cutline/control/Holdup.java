package cutline.control;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The member that a group's part waits for.
 *
 * @param reason a clause about that member, such as "it is restarting"
 * @param left the member's own estimate, if it has one
 * @param isStuck true if it gets no further, and is not just slow
 */
public record Holdup(
        String member,
        String reason,
        @Nullable Duration left,
        @Nullable Boolean isStuck) {
    public Holdup(String member, String reason, @Nullable Duration left) {
        this(member, reason, left, false);
    }
}
