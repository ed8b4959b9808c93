package cutline.explain;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import cutline.work.Cause;
import cutline.work.Measured;
import cutline.work.Meter;
import cutline.work.Moved;
import cutline.work.Spent;
import cutline.work.Strand;
import cutline.work.WorkKind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Measures one host's work on one operation, for as long as it has a part in it. In a restore by files a holder has two: its
 * member's, and its group's. The group's counts while the member's only waits.
 */
final class Recording {
    private static final double INTERVAL_SECONDS = 0.5;
    private static final Duration WRITE_AT_SOONEST = Duration.ofSeconds(3);
    private static final Duration WRITE_AT_LATEST = Duration.ofSeconds(20);

    /** A long operation is written less often, which keeps a large cluster's writes few. */
    private static final int WRITES_IN_ITS_AGE = 6;

    private final WorkRecorder recorder;
    private final Stopwatch age = Stopwatch.createStarted();
    private final WorkWriter writer;

    /** A member's comes first. */
    private final List<Strand> strands = new CopyOnWriteArrayList<>();

    private volatile boolean isMember;
    private List<WorkSpan> spans = List.of();
    private Moved moved = Moved.NONE;
    private Strand.Done done = new Strand.Done(0, 0);
    private double agentStoodStill;
    private double buildStoodStill;

    private Future<?> writing = CompletableFuture.completedFuture(true);
    private Duration writtenAt = WRITE_AT_LATEST.negated();
    private Duration nextWithin = Duration.ZERO;
    private @Nullable WorkKind writtenStep;

    Recording(WorkRecorder recorder, WorkRecorder.Site site, String operation) {
        this.recorder = recorder;
        this.writer = new WorkWriter(site, operation, () -> age.elapsed().toMillis() / 1000.0);
    }

    void add(Strand strand, boolean ofMember) {
        isMember |= ofMember;
        strands.add(ofMember ? 0 : strands.size(), strand);
    }

    void remove(Strand strand) {
        strands.remove(strand);
    }

    boolean hasParts() {
        return !strands.isEmpty();
    }

    /** Returns once its last part has ended. */
    void run(Strand first) {
        Meter meter = new Meter();
        List<Strand> measured = List.of(first);
        WorkKind step = first.step();
        while (true) {
            meter.look(leadingOf(measured));
            List<Strand> now = List.copyOf(strands);
            // The first write comes at once, so that a holder which freezes early has left its name.
            if (!spans.isEmpty()
                    && now.equals(measured)
                    && leadingOf(now).step() == step
                    && meter.seconds() < INTERVAL_SECONDS) {
                continue;
            }
            note(step, meter.take(step), measured);
            if (now.isEmpty() && recorder.retire(this)) {
                break;
            }
            measured = now.isEmpty() ? measured : now;
            step = leadingOf(measured).step();
            writeIfDue(step);
        }
        HostWork.Tally all = tally();
        recorder.writeAtLast(() -> writer.write(all, isMember, null));
    }

    private static Strand leadingOf(List<Strand> parts) {
        return parts.stream().filter(part -> part.step().isWork()).findFirst().orElse(parts.getFirst());
    }

    private void note(WorkKind step, Measured own, List<Strand> parts) {
        Measured build = parts.stream().map(Strand::takeRelayed).reduce(Measured.NONE, Measured::plus);
        Spent awake = own.spent().minus(Spent.allOn(Cause.COMPUTING, own.stoodStill()));
        Spent spent = step == WorkKind.BUILDING && build.spent().total() > 0
                ? build.spent().scaledTo(awake.total())
                : awake;
        Moved more = parts.stream().map(Strand::takeMoved).reduce(build.moved(), Moved::plus);
        Strand.Done before = done;
        done = parts.stream()
                .map(Strand::done)
                .filter(progress -> progress.total() > 0)
                .findFirst()
                .orElse(done);
        long bytes = Math.max(0, done.bytes() - before.bytes());
        double start = tally().end();
        double end = start + spent.total();
        spans = WorkSpans.append(spans, new WorkSpan(step, start, end, bytes, spent));
        if (own.stoodStill() > 0) {
            spans = WorkSpans.append(spans, WorkSpan.unmeasured(WorkKind.ABSENT, end, end + own.stoodStill()));
        }
        moved = moved.plus(more);
        agentStoodStill += own.stoodStill();
        buildStoodStill += build.stoodStill();
        recorder.count(new Measured(spent, 0, more), bytes);
    }

    private void writeIfDue(WorkKind step) {
        Duration now = age.elapsed();
        Duration wait = step == writtenStep ? nextWithin : WRITE_AT_SOONEST;
        if (now.minus(writtenAt).compareTo(wait) < 0 || !writing.isDone()) {
            return;
        }
        Duration next =
                Comparators.min(WRITE_AT_LATEST, Comparators.max(WRITE_AT_SOONEST, now.dividedBy(WRITES_IN_ITS_AGE)));
        HostWork.Tally soFar = tally();
        writing = recorder.write(() -> writer.write(soFar, isMember, next));
        writtenAt = now;
        writtenStep = step;
        nextWithin = next;
    }

    private HostWork.Tally tally() {
        return new HostWork.Tally(spans, Math.max(0, buildStoodStill - agentStoodStill), moved, done);
    }
}
