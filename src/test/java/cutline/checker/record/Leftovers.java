package cutline.checker.record;

import java.time.Duration;
import java.util.List;

/** The staging collections that outlasted {@link #BOUND} after a restore that says it changed nothing. */
public record Leftovers(Operation operation, List<String> staging) {
    /** The manual's 10 s, two of the longest faults (46 s) in a row, and an election. */
    public static final Duration BOUND = Duration.ofMinutes(2);

    @Override
    public String toString() {
        return staging.size() + " staging collections outlasted " + BOUND + " after " + operation;
    }
}
