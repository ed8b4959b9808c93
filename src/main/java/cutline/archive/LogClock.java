package cutline.archive;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What a log's holder has seen of the servers' clocks.
 *
 * @param wall the time of day, by the primary that wrote it, of the last entry read
 * @param leap a recent stretch that cluster time passed over with no entry
 */
public record LogClock(Instant wall, @Nullable Span leap) {
    /** Cluster time that is no further ahead than this counts as the time of day. */
    public static final long TOLERANCE_SECONDS = 5;
}
