package cutline.run;

import java.lang.ref.Cleaner;

/**
 * The memory that all streams share, however many are open at once. A stream takes its part when it opens. Once little is
 * left, it gets only what it cannot do without, and makes smaller requests. None waits, as its caller may hold others.
 */
final class StreamMemory {
    private static final Cleaner FORGOTTEN = Cleaner.create();

    private long leftBytes;

    StreamMemory(long bytes) {
        this.leftBytes = bytes;
    }

    /** One stream's part. That of a stream which nobody closes comes back when the stream is collected. */
    static final class Part {
        private final long bytes;
        private final Cleaner.Cleanable giveBack;

        private Part(long bytes, Runnable onEnd) {
            this.bytes = bytes;
            this.giveBack = FORGOTTEN.register(this, onEnd);
        }

        /** What the stream may use. */
        long bytes() {
            return bytes;
        }

        /** It may be called more than once. */
        void giveBack() {
            giveBack.clean();
        }
    }

    /**
     * @param least what the stream uses with the smallest requests
     * @param all what it would use if it held everything that it reads
     */
    synchronized Part take(long least, long wanted, long all) {
        long bytes = Math.min(wanted, all) <= leftBytes ? wanted : Math.min(wanted, Math.max(least, leftBytes));
        long used = Math.min(bytes, all);
        leftBytes -= used;
        return new Part(bytes, () -> add(used));
    }

    private synchronized void add(long bytes) {
        leftBytes += bytes;
    }
}
