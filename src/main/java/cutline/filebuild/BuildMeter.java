package cutline.filebuild;

import cutline.base.Parallel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Counts a build's work, and holds its threads back to the share of the time that they may work. */
public final class BuildMeter {
    /** A longer stretch was spent waiting, which takes nothing from anybody. */
    private static final long LONGEST_STEP_NANOS = Duration.ofMillis(100).toNanos();

    private final AtomicLong bytesDone = new AtomicLong();
    private final AtomicLong steps = new AtomicLong();
    private final ThreadLocal<long[]> workingSince = ThreadLocal.withInitial(() -> new long[] {System.nanoTime()});
    private final Map<Thread, String> waits = new ConcurrentHashMap<>();
    private final AtomicLong saves = new AtomicLong();
    private long ofEndedStretches;
    private long ofTheirDocuments;
    private final AtomicLong merged = new AtomicLong();
    private volatile long toMerge;
    private volatile long bytesTotal;
    private volatile double share = 1;

    public BuildProgress progress() {
        return new BuildProgress(
                Math.min(bytesDone.get(), bytesTotal),
                bytesTotal,
                steps.get(),
                saves.get(),
                waits.values().stream().findAny().orElse(null),
                documentShare(),
                Math.min(1, (double) merged.get() / Math.max(1, toMerge)));
    }

    /** Above 0, and at most 1. */
    public void limitTo(double newShare) {
        share = newShare;
    }

    void begin(long done, long total) {
        bytesDone.set(done);
        bytesTotal = total;
        steps.incrementAndGet();
    }

    void saved() {
        saves.incrementAndGet();
    }

    void advance(long bytes) {
        bytesDone.addAndGet(bytes);
    }

    /** A stretch of {@code storedBytes} has ended. */
    synchronized void count(long storedBytes, long documentBytes) {
        ofEndedStretches += storedBytes;
        ofTheirDocuments += documentBytes;
    }

    private synchronized double documentShare() {
        return ofEndedStretches == 0 || ofTheirDocuments == 0 ? 1 : (double) ofTheirDocuments / ofEndedStretches;
    }

    void beginMerging(long bytes) {
        merged.set(0);
        toMerge = bytes;
    }

    void merged(long bytes) {
        merged.addAndGet(bytes);
    }

    /** This thread cannot go on, until it calls {@link #endWait}. */
    void beginWait(String reason) {
        waits.put(Thread.currentThread(), reason);
    }

    void endWait() {
        waits.remove(Thread.currentThread());
    }

    /** Threads call it every few milliseconds of work. It also ends one that has been interrupted. */
    void step() {
        steps.incrementAndGet();
        long[] since = workingSince.get();
        long worked = Math.min(System.nanoTime() - since[0], LONGEST_STEP_NANOS);
        double allowed = share;
        try {
            if (allowed < 1 || Thread.currentThread().isInterrupted()) {
                Thread.sleep(Duration.ofNanos((long) (worked * (1 - allowed) / allowed)));
            }
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
        since[0] = System.nanoTime();
    }
}
