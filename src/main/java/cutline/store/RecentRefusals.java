package cutline.store;

import cutline.base.Clock;
import java.time.Duration;

/** The share of a process's latest tries that a store has throttled. Each counts for less as it ages. */
final class RecentRefusals {
    private static final Duration HALF_LIFE = Duration.ofSeconds(15);

    /** Below these a refusal is a stray one. */
    private static final double FEWEST = 2;

    private static final double LEAST_SHARE = 0.1;

    private final Clock clock;
    private Duration agedAt;
    private double tries;
    private double refusals;

    RecentRefusals(Clock clock) {
        this.clock = clock;
        this.agedAt = clock.uptime();
    }

    synchronized void served() {
        age();
        tries++;
    }

    synchronized void refused() {
        age();
        tries++;
        refusals++;
    }

    synchronized boolean areMany() {
        age();
        return refusals >= FEWEST && refusals >= LEAST_SHARE * tries;
    }

    private void age() {
        Duration now = clock.uptime();
        double left = Math.pow(0.5, (double) now.minus(agedAt).toNanos() / HALF_LIFE.toNanos());
        agedAt = now;
        tries *= left;
        refusals *= left;
    }
}
