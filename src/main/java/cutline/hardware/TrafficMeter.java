package cutline.hardware;

import com.google.common.collect.Comparators;
import cutline.base.Clock;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Finds for how long a byte of traffic keeps the whole machine busy outside this process: in the kernel, in a tunnel or a
 * proxy, or in the host that steals the time. What the machine did in a quiet moment before is taken off.
 */
public final class TrafficMeter {
    static final Duration QUIET = Duration.ofMillis(250);

    private final Clock clock;
    private final Supplier<MachineLoad> counters;
    private MachineLoad last;
    private Duration lastAt;
    private double quietLoad;

    /** The quiet moment begins. */
    public TrafficMeter(Clock clock) {
        this(clock, MachineLoad::now);
    }

    TrafficMeter(Clock clock, Supplier<MachineLoad> counters) {
        this.clock = clock;
        this.counters = counters;
        this.last = counters.get();
        this.lastAt = clock.uptime();
    }

    /** Waits until that moment has been long enough to tell, and counts from then. */
    public void endQuiet() {
        clock.sleep(Comparators.max(Duration.ZERO, QUIET.minus(clock.since(lastAt))));
        quietLoad = counters.get().ofOthersSince(last);
        restart();
    }

    void restart() {
        last = counters.get();
        lastAt = clock.uptime();
    }

    /** Of the machine's time since the count began. */
    public double secondsSpent() {
        double load = Math.max(0, counters.get().ofOthersSince(last) - quietLoad);
        return load * clock.since(lastAt).toNanos() / 1e9;
    }

    Duration ownTime() {
        return counters.get().ownTimeSince(last);
    }
}
