package cutline.work;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** What the threads of one part of an operation are doing just now. They write it through {@link Work}, and a {@link Meter} reads it. */
public final class Strand {
    private final Map<Cause, AtomicInteger> waits = Maps.toMap(EnumSet.allOf(Cause.class), _ -> new AtomicInteger());
    private final Map<Moved.Kind, AtomicLong> bytes =
            Maps.toMap(EnumSet.allOf(Moved.Kind.class), _ -> new AtomicLong());
    private final AtomicReference<Measured> relayed = new AtomicReference<>(Measured.NONE);
    private volatile WorkKind step;
    private volatile Done done = new Done(0, 0);

    /** Bytes of documents. The total is an estimate, or 0 while it is unknown. */
    public record Done(long bytes, long total) {}

    public Strand(WorkKind first) {
        this.step = first;
    }

    public WorkKind step() {
        return step;
    }

    public Done done() {
        return done;
    }

    /** What has been moved since the last call. */
    public Moved takeMoved() {
        return Moved.by(kind -> requireNonNull(bytes.get(kind)).getAndSet(0));
    }

    /** What a process that works for this one has measured since the last call. */
    public Measured takeRelayed() {
        return relayed.getAndSet(Measured.NONE);
    }

    void enter(WorkKind next) {
        step = next;
    }

    void report(Done latest) {
        done = latest;
    }

    int waitsFor(Cause cause) {
        return requireNonNull(waits.get(cause)).get();
    }

    void addWaits(Cause cause, int change) {
        requireNonNull(waits.get(cause)).addAndGet(change);
    }

    void count(Moved.Kind kind, long more) {
        requireNonNull(bytes.get(kind)).addAndGet(more);
    }

    void relay(Measured measured) {
        relayed.accumulateAndGet(measured, Measured::plus);
    }
}
