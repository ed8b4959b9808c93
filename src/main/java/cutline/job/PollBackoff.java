package cutline.job;

import com.google.common.collect.Comparators;
import cutline.base.Clock;
import java.time.Duration;

/** Paces a wait: quick at first, so that small jobs end quickly, and slower the longer it lasts. */
public final class PollBackoff {
    private static final Duration SHORTEST = Duration.ofMillis(15);
    private static final Duration LONGEST = Duration.ofMillis(500);
    private static final int SHARE_OF_TIME_WAITED = 20;

    private final HeldLease heldLease;
    private final Clock clock;
    private final Duration began;

    public PollBackoff(HeldLease heldLease, Clock clock) {
        this.heldLease = heldLease;
        this.clock = clock;
        this.began = clock.uptime();
    }

    /** {@code note} tells status what is awaited. */
    public void pause(String note) {
        heldLease.note(note);
        Duration share = clock.since(began).dividedBy(SHARE_OF_TIME_WAITED);
        heldLease.pause(Comparators.min(LONGEST, Comparators.max(SHORTEST, share)));
    }
}
