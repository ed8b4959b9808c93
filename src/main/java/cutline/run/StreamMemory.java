package cutline.run;

import java.lang.ref.Cleaner;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that all streams share, however many are open at once. While they want more than there is, each makes do with
 * the same fraction of what it wants, and so with smaller requests. None waits, as its caller may hold others.
 */
final class StreamMemory {
    private static final Cleaner FORGOTTEN = Cleaner.create();

    private final long bytes;
    private final AtomicLong wantedBytes = new AtomicLong();

    StreamMemory(long bytes) {
        this.bytes = bytes;
    }

    /** One stream's claim. That of a stream which nobody closes ends when the stream is collected. */
    final class Claim {
        private final Cleaner.Cleanable ending;

        private Claim(Runnable onEnd) {
            this.ending = FORGOTTEN.register(this, onEnd);
        }

        /** How much of what it wants the stream may use for now, up to 1. */
        double fraction() {
            return Math.min(1, (double) bytes / Math.max(1, wantedBytes.get()));
        }

        /** It may be called more than once. */
        void end() {
            ending.clean();
        }
    }

    Claim claim(long wanted) {
        wantedBytes.addAndGet(wanted);
        return new Claim(() -> wantedBytes.addAndGet(-wanted));
    }
}
