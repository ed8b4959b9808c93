package cutline.store;

import cutline.base.Clock;
import java.time.Duration;

/** A store's limit on its rate of requests. As at S3, one that is over it is refused and does not wait. */
public final class RequestLimit {
    private final double perSecond;
    private final Clock clock;
    private double tokens;
    private Duration filledAt;
    private long refused;

    public RequestLimit(double perSecond, Clock clock) {
        this.perSecond = perSecond;
        this.clock = clock;
        this.tokens = perSecond;
        this.filledAt = clock.uptime();
    }

    public synchronized boolean refuses() {
        Duration now = clock.uptime();
        tokens = Math.min(
                perSecond, tokens + perSecond * (double) now.minus(filledAt).toNanos() / 1e9);
        filledAt = now;
        if (tokens < 1) {
            refused++;
            return true;
        }
        tokens--;
        return false;
    }

    public void require() {
        if (refuses()) {
            throw new StoreUnavailable(StoreUnavailable.Kind.THROTTLED, "the store answered 503 SlowDown", null);
        }
    }

    public synchronized long refused() {
        return refused;
    }
}
