package cutline.base;

import java.time.Duration;
import java.time.Instant;

/** Tells a protocol step when to try. Nothing that counts may depend on it. */
public interface Clock {
    /** The wall clock, which may be minutes off. */
    Instant now();

    /** Time since an arbitrary origin. It never goes back. */
    Duration uptime();

    /** Throws {@link java.util.concurrent.CancellationException} if the thread is interrupted. */
    void sleep(Duration duration);

    default Duration since(Duration earlierUptime) {
        return uptime().minus(earlierUptime);
    }
}
