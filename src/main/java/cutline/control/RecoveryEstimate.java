package cutline.control;

import cutline.base.Units;
import java.time.Duration;

/**
 * How long a restore of the newest backup would take, into an empty cluster of machines like these.
 *
 * @param basis changes when the estimate is worth making again
 * @param bound the largest part of the time, in a few words
 */
public record RecoveryEstimate(String basis, Duration duration, String method, String bound) {
    public static Rows<RecoveryEstimate> rows(Control control) {
        return new Rows<>(control.table(), "recovery", RecoveryEstimate.class);
    }

    public String describe() {
        return "about " + Units.span(duration) + " by " + method + ", bound by " + bound;
    }
}
