package cutline.job;

import cutline.base.Clock;
import cutline.control.ControlSnapshot;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Paces a holder that waits for the leader's word, which comes with a ring. The agent takes a new {@link ControlSnapshot} at
 * each ring, so the holder reads its rows again only then, and now and again in case a ring was lost.
 */
public final class RingWait {
    private static final Duration LOOK_EVERY = Duration.ofMillis(5);
    private static final Duration LONGEST = Duration.ofSeconds(1);

    private final HeldLease heldLease;
    private final Clock clock;
    private final Supplier<ControlSnapshot> latest;
    private ControlSnapshot seen;

    /** Create it before the first read. */
    public RingWait(HeldLease heldLease, Clock clock, Supplier<ControlSnapshot> latest) {
        this.heldLease = heldLease;
        this.clock = clock;
        this.latest = latest;
        this.seen = latest.get();
    }

    public void pause() {
        Duration began = clock.uptime();
        do {
            heldLease.pause(LOOK_EVERY);
        } while (latest.get().equals(seen) && clock.since(began).compareTo(LONGEST) < 0);
        seen = latest.get();
    }
}
