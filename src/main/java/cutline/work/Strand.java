package cutline.work;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;

/** What the threads of one part of an operation are doing just now. They write it through {@link Work}, and a {@link Meter} reads it. */
public final class Strand {
    private final AtomicIntegerArray waits = new AtomicIntegerArray(Cause.values().length);
    private final AtomicLongArray bytes = new AtomicLongArray(Moved.Kind.values().length);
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
        return Moved.by(kind -> bytes.getAndSet(kind.ordinal(), 0));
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
        return waits.get(cause.ordinal());
    }

    void addWaits(Cause cause, int change) {
        waits.addAndGet(cause.ordinal(), change);
    }

    void count(Moved.Kind kind, long more) {
        bytes.addAndGet(kind.ordinal(), more);
    }

    void relay(Measured measured) {
        relayed.accumulateAndGet(measured, Measured::plus);
    }
}
