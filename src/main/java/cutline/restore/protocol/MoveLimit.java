package cutline.restore.protocol;

import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Units;
import java.time.Duration;

/**
 * Bounds a wait for clients' {@code movePrimary} commands, which pass the write block. It is generous, as the failure leaves
 * the cluster dirty.
 */
public final class MoveLimit {
    static final Duration LONGEST = Duration.ofMinutes(30);

    private final Clock clock;
    private final Duration began;

    public MoveLimit(Clock clock) {
        this.clock = clock;
        this.began = clock.uptime();
    }

    public boolean isOver() {
        return clock.since(began).compareTo(LONGEST) > 0;
    }

    public void check() {
        if (isOver()) {
            throw new Failure("a client's movePrimary has held the restore up for " + Units.span(LONGEST));
        }
    }
}
