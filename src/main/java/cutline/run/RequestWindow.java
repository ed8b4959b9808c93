package cutline.run;

import java.time.Duration;
import java.util.Arrays;

/**
 * How many bytes a reader may have asked for and not yet received. A link shares itself equally among its requests, so too
 * many make the one that is needed next as slow as the last, and crowd out the agent's leases. Too few leave a distant
 * store idle. So the window doubles with each round of prompt replies, and shrinks by a quarter with a round of late ones. Not thread-safe. See
 * journal/recovery-time.md.
 */
final class RequestWindow {
    static final long LEAST_BYTES = 32 << 20;

    /** A reply is prompt if it takes no longer than this, or than a few times the fastest of its size. */
    private static final long PROMPT_NANOS = Duration.ofMillis(400).toNanos();

    private static final int TIMES_THE_FASTEST = 3;

    private final long[] fastestNanosBySize = new long[Integer.SIZE + 1];
    private long allowedBytes = LEAST_BYTES;
    private long openBytes;

    RequestWindow() {
        Arrays.fill(fastestNanosBySize, Long.MAX_VALUE);
    }

    boolean hasRoomFor(int length) {
        return openBytes == 0 || openBytes + length <= allowedBytes;
    }

    void sent(int length) {
        openBytes += length;
    }

    void answered(int length, long nanos) {
        int size = Integer.numberOfLeadingZeros(length);
        fastestNanosBySize[size] = Math.min(fastestNanosBySize[size], nanos);
        if (nanos > Math.max(PROMPT_NANOS, TIMES_THE_FASTEST * fastestNanosBySize[size])) {
            allowedBytes = Math.max(LEAST_BYTES, allowedBytes - length / 4);
        } else if (2 * openBytes > allowedBytes) { // A window that is hardly used has proved nothing.
            allowedBytes += length;
        }
        openBytes -= length;
    }

    /** For a request that nobody wants any more. */
    void abandoned(int length) {
        openBytes -= length;
    }
}
