package cutline.work;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Looks at a {@link Strand} fifty times a second. If it wakes late, the process was stopped, throttled or collecting its
 * garbage, and whatever calls were open meanwhile are not to blame. One thread uses it.
 */
public final class Meter {
    private static final long LOOK_EVERY_NANOS = Duration.ofMillis(20).toNanos();
    private static final double ON_TIME_SECONDS = 0.03;
    private static final double STANDSTILL_SECONDS = 1;
    private static final double RELAY_EVERY_SECONDS = 0.2;

    private final int cores = Runtime.getRuntime().availableProcessors();
    private final ProcessorTime processor = new ProcessorTime();
    private long lookedAt = System.nanoTime();
    private double seconds;
    private double paused;
    private double stoodStill;
    private double anyWaited;
    private Spent waited = Spent.NOTHING;

    public Meter() {
        ProcessorTime.Reading _ = processor.take();
    }

    /** For a process that does one step for another. This thread, and those that it starts from now on, are measured for ever. */
    public static void measureProcess(WorkKind step, Consumer<Measured> relay) {
        Strand strand = new Strand(step);
        Thread.ofPlatform().daemon().name("work-meter").start(() -> {
            Meter meter = new Meter();
            while (true) {
                meter.look(strand);
                if (meter.seconds() >= RELAY_EVERY_SECONDS) {
                    relay.accept(meter.take(step).plus(new Measured(Spent.NOTHING, 0, strand.takeMoved())));
                }
            }
        });
        Work.Scope _ = Work.on(strand);
    }

    /** Sleeps until the next look is due, and takes it. */
    public void look(Strand strand) {
        LockSupport.parkNanos(LOOK_EVERY_NANOS);
        long now = System.nanoTime();
        double passed = (now - lookedAt) / 1e9;
        lookedAt = now;
        double live = Math.min(passed, ON_TIME_SECONDS);
        seconds += passed;
        paused += passed - live;
        stoodStill += passed >= STANDSTILL_SECONDS ? passed - live : 0;
        // More calls than cores would keep no more of the machine idle.
        Spent open = Spent.by(strand::waitsFor);
        if (open.total() > 0) {
            anyWaited += live;
            waited = waited.plus(open.scaledTo(live * Math.min(cores, open.total())));
        }
    }

    /** Since the last {@link #take}. */
    public double seconds() {
        return seconds;
    }

    /** What the time since the last call went to, which was all spent on {@code step}. It counts no bytes. */
    public Measured take(WorkKind step) {
        ProcessorTime.Reading threads = processor.take();
        Interval interval =
                new Interval(seconds, paused, stoodStill, threads.ran(), threads.queued(), waited, anyWaited);
        seconds = 0;
        paused = 0;
        stoodStill = 0;
        anyWaited = 0;
        waited = Spent.NOTHING;
        return new Measured(interval.divide(step, cores), interval.stoodStill(), Moved.NONE);
    }
}
