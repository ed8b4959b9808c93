package cutline.lab.load;

import java.time.Duration;

/** A histogram whose buckets are one percent wide. */
final class Latencies {
    private static final double BUCKET_RATIO = 1.01;
    private static final int BUCKETS = 3_200;

    private final long[] counts = new long[BUCKETS];
    private long total;

    void record(long nanos) {
        counts[Math.min(BUCKETS - 1, (int) (Math.log((double) Math.max(1, nanos)) / Math.log(BUCKET_RATIO)))]++;
        total++;
    }

    /** Zero if nothing was recorded. */
    Duration percentile(double percent) {
        long seen = 0;
        for (int bucket = 0; bucket < BUCKETS && total > 0; bucket++) {
            seen += counts[bucket];
            if (seen >= total * percent / 100) {
                return Duration.ofNanos((long) Math.pow(BUCKET_RATIO, bucket + 0.5));
            }
        }
        return Duration.ZERO;
    }
}
