package cutline.cli.output;

import com.google.common.base.Ascii;
import cutline.base.Clock;
import cutline.base.Units;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Supplier;

/** Shows how far long work has got: one line redrawn on a terminal, and a plain line now and then in a pipe. */
public final class ProgressLine implements AutoCloseable {
    private static final Duration REDRAW_EVERY = Duration.ofMillis(200);
    private static final Duration PLAIN_LINE_EVERY = Duration.ofSeconds(5);
    private static final Duration RATE_OVER = Duration.ofSeconds(30);
    private static final String CLEAR_LINE = "\r\u001b[K";
    private static final int LINE_WIDTH = 79;

    private final PrintWriter err;
    private final boolean terminal;
    private final Clock clock;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private Duration lastShown;

    private record Sample(Duration at, long bytes) {}

    public ProgressLine(PrintWriter err, boolean terminal, Clock clock) {
        this.err = err;
        this.terminal = terminal;
        this.clock = clock;
        lastShown = clock.uptime();
    }

    /** Whether {@link #update} would use its figures now, for a caller to whom they cost something. */
    public synchronized boolean due() {
        return samples.isEmpty() || isTimeToShow();
    }

    private boolean isTimeToShow() {
        return clock.since(lastShown).compareTo(terminal ? REDRAW_EVERY : PLAIN_LINE_EVERY) >= 0;
    }

    /** Any thread may call this, as often as it likes. {@code bytesTotal} is an estimate, or 0 if there is none. */
    public void update(String doing, long bytesDone, long bytesTotal) {
        update(doing, bytesDone, bytesTotal, () -> leftAtThisRate(bytesDone, bytesTotal));
    }

    /** The same for work that is more than its bytes. */
    public synchronized void update(
            String doing, long bytesDone, long bytesTotal, Supplier<Optional<Duration>> timeLeft) {
        if (due()) {
            sample(bytesDone);
        }
        if (!isTimeToShow()) {
            return;
        }
        lastShown = clock.uptime();
        String line = Columns.printable(doing) + amounts(bytesDone, bytesTotal);
        String left =
                timeLeft.get().map(time -> ", " + Units.span(time) + " left").orElse("");
        if (terminal) {
            err.print(CLEAR_LINE + Ascii.truncate(line, LINE_WIDTH - left.length(), "...") + left);
            err.flush();
        } else {
            err.println(line + left);
        }
    }

    /** A line that stays, above the progress. */
    public synchronized void say(String message) {
        close();
        err.println(Columns.printable(message));
    }

    @Override
    public synchronized void close() {
        if (terminal) {
            err.print(CLEAR_LINE);
            err.flush();
        }
    }

    private void sample(long bytes) {
        // A new phase counts from zero, and the old one's speed says nothing about it.
        if (!samples.isEmpty() && bytes < samples.getLast().bytes()) {
            samples.clear();
        }
        samples.add(new Sample(clock.uptime(), bytes));
        while (clock.since(samples.getFirst().at()).compareTo(RATE_OVER) > 0) {
            samples.removeFirst();
        }
    }

    private String amounts(long done, long total) {
        if (done == 0 && total == 0) {
            return "";
        }
        if (done >= total) {
            return ": " + Units.bytes(done) + (total == 0 ? rate() : "");
        }
        return ": " + Units.bytes(done) + " of " + Units.bytes(total) + " (" + 100 * done / total + "%)" + rate();
    }

    /** The pace of the first moments says nothing of the rest. */
    private Optional<Duration> leftAtThisRate(long done, long total) {
        long perSecond = bytesPerSecond();
        return perSecond == 0 || done < total / 100 || done >= total
                ? Optional.empty()
                : Optional.of(Duration.ofSeconds(Math.ceilDiv(total - done, perSecond)));
    }

    private String rate() {
        return bytesPerSecond() == 0 ? "" : ", " + Units.bytes(bytesPerSecond()) + "/s";
    }

    private long bytesPerSecond() {
        long millis = samples.getLast().at().minus(samples.getFirst().at()).toMillis();
        long bytes = samples.getLast().bytes() - samples.getFirst().bytes();
        return millis == 0 ? 0 : bytes * 1000 / millis;
    }
}
