package cutline.checker.record;

import java.time.Duration;
import java.time.Instant;

/** A primary's clock was fast. Cluster time stood at {@code to} from about {@code at} until the time of day caught up. */
public record ClockJump(Instant at, Instant to) {
    /** The manual lets clocks be 5 s apart, and the log notes the stretch entry by entry. */
    private static final Duration MARGIN = Duration.ofSeconds(10);

    public boolean mayHide(Instant timeOfDay) {
        return timeOfDay.isAfter(at.minus(MARGIN)) && timeOfDay.isBefore(to.plus(MARGIN));
    }
}
