package cutline.image;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.Queue;

/**
 * The rate at which a copy leaves clients' writes about as fast as usual. It takes the slow tail of each sample of writes, learns the
 * usual tail at its least rate, and then speeds up until samples are slower than that. Load that the copy does not cause brings it back
 * to the least rate, where that load becomes the usual. journal/giving-way.md explains the numbers.
 */
final class ClientPace {
    static final Duration STEP = Duration.ofMillis(500);
    static final long LEAST_BYTES_PER_SECOND = CopyRateLimit.LAGGING_BYTES_PER_SECOND;

    /** In a step. Cutline's own writes are fewer. */
    private static final int FEW_WRITES = 10;

    private static final int WRITES_IN_A_SAMPLE = 100;
    private static final double TAIL = 0.02;
    /** The aim is twice the usual, and the server does not count a write's wait for its thread. */
    private static final double SLOW = 1.5;

    private static final double GROWTH = 1.08;
    private static final double CUT = 0.7;

    private static final int SAMPLES_FOR_A_MEDIAN = 7;
    private static final int SAMPLES_FOR_A_SPREAD = 30;
    private static final int SAMPLES_KEPT = 120;

    private final Queue<Double> usualTails = EvictingQueue.create(SAMPLES_KEPT);
    private WriteLatencies sample = WriteLatencies.NONE;
    private boolean wasSlow;
    private volatile long rate = Long.MAX_VALUE;
    private volatile boolean hasGivenWay;

    long bytesPerSecond() {
        return rate;
    }

    boolean hasGivenWay() {
        return hasGivenWay;
    }

    /** For one thread. Both are of the last {@link #STEP}. */
    void step(WriteLatencies writes, long copiedBytesPerSecond) {
        boolean quiet = writes.total() < FEW_WRITES;
        sample = sample.plus(writes);
        boolean isWhole = sample.total() >= WRITES_IN_A_SAMPLE;
        double tail = sample.exceededBy(TAIL);
        if (isWhole) {
            sample = WriteLatencies.NONE;
            if (rate == LEAST_BYTES_PER_SECOND) {
                usualTails.add(tail);
            }
        }
        if (usualTails.size() < SAMPLES_FOR_A_MEDIAN) {
            rate = quiet ? Long.MAX_VALUE : LEAST_BYTES_PER_SECOND;
        } else if (isWhole && tail > slowTail()) {
            // One slow sample alone is mostly a checkpoint, or another process.
            if (wasSlow) {
                rate = Math.max(LEAST_BYTES_PER_SECOND, (long) (CUT * (double) Math.min(rate, copiedBytesPerSecond)));
            }
            wasSlow = true;
        } else if (isWhole || quiet) {
            // A rate far above what the copy reaches would not hold it back once it could go faster.
            if (rate / 2 <= copiedBytesPerSecond) {
                rate = (long) (GROWTH * (double) rate);
            }
            wasSlow = false;
        }
        hasGivenWay |= rate != Long.MAX_VALUE;
    }

    /** Writes that vary widely by themselves would otherwise hold the copy at its least rate. */
    private double slowTail() {
        double spread = usualTails.size() < SAMPLES_FOR_A_SPREAD
                ? 0
                : Quantiles.percentiles().index(90).compute(usualTails);
        return Math.max(spread, SLOW * Quantiles.median().compute(usualTails));
    }
}
