package cutline.agent;

import com.google.common.collect.Comparators;
import cutline.base.Clock;
import cutline.control.Holder;
import cutline.control.Lease;
import cutline.job.StartedAttempt;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** This agent's standing for one duty: its running attempt, or how long it should leave the lease to its peers. */
final class JobSlot {
    private static final Duration FIRST_BACKOFF = Duration.ofSeconds(1);
    private static final Duration LONGEST_BACKOFF = Duration.ofSeconds(8);

    private final Clock clock;
    private volatile @Nullable StartedAttempt attempt;
    private @Nullable Duration freeSince;
    private @Nullable Duration gaveUpAt;
    private @Nullable Holder gaveUpAs;
    private Duration backoff = Duration.ZERO;

    JobSlot(Clock clock) {
        this.clock = clock;
    }

    Optional<StartedAttempt> attempt() {
        return Optional.ofNullable(attempt).filter(running -> !running.hasEnded());
    }

    void begin(StartedAttempt running) {
        attempt = running;
        freeSince = null;
    }

    /** Whether {@code lease} is still held in the name of the attempt that this agent last gave up. */
    boolean hasLeftBehind(Lease lease) {
        return lease.isHeld() && lease.claimed().equals(gaveUpAs);
    }

    void noteTaken() {
        freeSince = null;
    }

    /** Notes that the lease is free, and says whether this agent has waited {@code wait} and any backoff. */
    boolean isItsTurn(Duration wait) {
        noteEnd();
        if (freeSince == null) {
            freeSince = clock.uptime();
        }
        return clock.since(freeSince).compareTo(wait) >= 0
                && (gaveUpAt == null || clock.since(gaveUpAt).compareTo(backoff) >= 0);
    }

    /** An agent that has just given up lets its peers try first, and waits longer if it keeps failing quickly. */
    void noteEnd() {
        StartedAttempt ended = attempt;
        if (ended != null && ended.hasEnded()) {
            attempt = null;
            gaveUpAt = ended.hasFinished() ? null : clock.uptime();
            gaveUpAs = ended.hasFinished() ? null : ended.heldLease().holder();
            backoff = ended.age().compareTo(LONGEST_BACKOFF) > 0
                    ? FIRST_BACKOFF
                    : Comparators.min(LONGEST_BACKOFF, Comparators.max(FIRST_BACKOFF, backoff.multipliedBy(2)));
        }
    }
}
