package cutline.checker.record;

import java.time.Instant;

/** A fault that was kept up until the operator's command had ended, with no other fault beside it. */
public record LastingFault(Kind kind, Instant from, Instant until) {
    public enum Kind {
        FROZEN_PRIMARY,
        FULL_STORE
    }

    public boolean covers(Command command) {
        return command.started().isAfter(from) && command.ended().isBefore(until);
    }
}
