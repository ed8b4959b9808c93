package cutline.filebuild.share;

import java.util.function.LongSupplier;

/** How fast some work has gone of late, while any thread was at it. If that work is stuck, the rate falls. Thread-safe. */
public final class Rate {
    private static final double MEMORY_SECONDS = 4;
    private static final double GUESS_SECONDS = 0.1;

    private final LongSupplier nanos;
    private double done;
    private double seconds = GUESS_SECONDS;
    private long total;
    private int workers;
    private long updatedAt;

    /** {@code guess} stands for it until there has been some work. */
    public Rate(double guess, LongSupplier nanos) {
        this.nanos = nanos;
        this.done = guess * GUESS_SECONDS;
    }

    public synchronized void begin() {
        update();
        workers++;
    }

    public synchronized void end() {
        update();
        workers--;
    }

    public synchronized void add(long weight) {
        update();
        done += (double) weight;
        total += weight;
    }

    public synchronized long total() {
        return total;
    }

    public synchronized boolean isBusy() {
        return workers > 0;
    }

    /** Above 0. */
    public synchronized double perSecond() {
        update();
        return Math.max(1, done / seconds);
    }

    private void update() {
        long now = nanos.getAsLong();
        if (workers > 0) {
            double kept = Math.exp((double) (updatedAt - now) / 1e9 / MEMORY_SECONDS);
            done *= kept;
            seconds = seconds * kept + MEMORY_SECONDS * (1 - kept);
        }
        updatedAt = now;
    }
}
