package cutline.control;

import cutline.base.Clock;
import java.time.Duration;
import java.time.Instant;

/** A clock that moves only when something sleeps. */
public final class ManualClock implements Clock {
    private static final Instant START = Instant.parse("2027-01-05T14:00:00Z");

    private Duration elapsed = Duration.ZERO;

    @Override
    public Instant now() {
        return START.plus(uptime());
    }

    @Override
    public synchronized Duration uptime() {
        return elapsed;
    }

    @Override
    public synchronized void sleep(Duration duration) {
        elapsed = elapsed.plus(duration);
    }
}
