package cutline.image;

import cutline.base.Budget;
import cutline.base.Clock;
import cutline.job.HeldLease;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** How hard a copy works its member: within the operator's limit or a {@link ClientPace}, and gently while the member lags. */
final class CopyRateLimit {
    static final int MOST_BATCH_BYTES = 1 << 20;
    static final long LAGGING_BYTES_PER_SECOND = 20_000_000;
    private static final int LEAST_BATCH_BYTES = 16 << 10;
    /** The driver rounds its buffers up to a power of two. */
    private static final int USUAL_BATCH_BYTES = MOST_BATCH_BYTES - MOST_BATCH_BYTES / 16;

    /** What the most workers read during one upload and two links, with the store 100 ms away. */
    private static final int MOST_CHUNKS_AHEAD = 64;

    private static final int BATCHES_PER_SECOND = 10;
    static final Duration TOLERATED_LAG = Duration.ofSeconds(3);
    private static final Duration BETWEEN_LAG_CHECKS = Duration.ofSeconds(1);
    /** Time lost to an upload or a slow read can be made up, but only this much of it. */
    private static final Duration CATCH_UP = Duration.ofMillis(500);

    private final long limit;
    private final LongSupplier forClients;
    private final Clock clock;
    private final UnaryOperator<Duration> lag;
    private Duration paidUntil;
    private Duration lagChecked;
    private boolean lagging;
    private Duration heldBack = Duration.ZERO;

    /** A limit of 0 is none. {@code lag} is told for how long in all its answers have slowed the copy. */
    CopyRateLimit(long bytesPerSecond, LongSupplier forClients, Clock clock, UnaryOperator<Duration> lag) {
        this.forClients = forClients;
        this.limit = bytesPerSecond == 0 ? Long.MAX_VALUE : bytesPerSecond;
        this.clock = clock;
        this.lag = lag;
        this.paidUntil = clock.uptime();
        this.lagChecked = paidUntil;
    }

    CopyShape shapeFor(long groupBytes) {
        return CopyShape.of(Budget.ofProcess(), groupBytes, limit);
    }

    /** Such a copy has the time to wait for each commit. */
    static boolean isSlow(long bytesPerSecond) {
        return bytesPerSecond > 0 && bytesPerSecond <= LAGGING_BYTES_PER_SECOND;
    }

    /** How many chunks the workers may be ahead of the commits, which a takeover would lose: a second or two of reading. */
    int chunksAhead() {
        return isSlow(limit) ? 0 : Math.clamp(limit / CopyShape.USUAL_RUN_BYTES, 1, MOST_CHUNKS_AHEAD);
    }

    int batchBytes() {
        return Math.clamp(limit / BATCHES_PER_SECOND, LEAST_BATCH_BYTES, USUAL_BATCH_BYTES);
    }

    /** Counts bytes that have been read, and waits until they are paid for. */
    void spend(long bytes, HeldLease heldLease) {
        heldLease.addBytesRead(bytes);
        Duration owed = charge(bytes);
        if (owed.isPositive()) {
            heldLease.pause(owed);
        }
    }

    /** How long to wait after reading {@code bytes}. */
    synchronized Duration charge(long bytes) {
        if (clock.since(lagChecked).compareTo(BETWEEN_LAG_CHECKS) >= 0) {
            if (lagging && limit > LAGGING_BYTES_PER_SECOND) {
                heldBack = heldBack.plus(clock.since(lagChecked));
            }
            lagging = lag.apply(heldBack).compareTo(TOLERATED_LAG) > 0;
            lagChecked = clock.uptime();
        }
        long rate = Math.min(limit, lagging ? LAGGING_BYTES_PER_SECOND : forClients.getAsLong());
        Duration now = clock.uptime();
        if (paidUntil.compareTo(now.minus(CATCH_UP)) < 0) {
            paidUntil = now.minus(CATCH_UP);
        }
        paidUntil = paidUntil.plusNanos(TimeUnit.SECONDS.toNanos(bytes) / rate);
        return paidUntil.minus(now);
    }
}
