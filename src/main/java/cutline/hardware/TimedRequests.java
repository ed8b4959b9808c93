package cutline.hardware;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The requests of one probe, which many threads add. Each one's bytes count evenly over its time, so a rate has no lumps. */
final class TimedRequests {
    private record Timed(long startNanos, long endNanos, long bytes) {}

    private final Queue<Timed> all = new ConcurrentLinkedQueue<>();

    void add(Duration start, Duration end, long bytes) {
        all.add(new Timed(start.toNanos(), Math.max(end.toNanos(), start.toNanos() + 1), bytes));
    }

    /** At least 1. */
    long bytesPerSecond(Duration from, Duration to) {
        double bytes = 0;
        for (Timed each : all) {
            long overlap = Math.min(each.endNanos(), to.toNanos()) - Math.max(each.startNanos(), from.toNanos());
            bytes += (double) each.bytes() * Math.max(0, overlap) / (each.endNanos() - each.startNanos());
        }
        return Math.max(1, Math.round(1e9 * bytes / Math.max(1, to.minus(from).toNanos())));
    }

    /** Of the stretches of {@code length} between the two times. */
    long bestBytesPerSecond(Duration from, Duration to, Duration length) {
        long best = 1;
        for (Duration end = to; end.minus(length).compareTo(from) >= 0; end = end.minus(length.dividedBy(4))) {
            best = Math.max(best, bytesPerSecond(end.minus(length), end));
        }
        return best;
    }

    boolean isEmpty() {
        return all.isEmpty();
    }
}
