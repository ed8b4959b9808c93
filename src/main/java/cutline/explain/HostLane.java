package cutline.explain;

import cutline.archive.Group;
import cutline.control.Row;
import cutline.hardware.Hardware;
import cutline.work.Cause;
import cutline.work.Spent;
import cutline.work.WorkKind;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * One host's work, in seconds from the operation's start.
 *
 * @param isMember whether it had a part from the start, as in a restore by files. Otherwise it had one while it held a lease
 * @param isAtWork whether its last span is still going on
 */
public record HostLane(
        String host, Group group, boolean isMember, boolean isAtWork, Hardware hardware, HostWork.Tally tally) {

    /** A write that is late by less than this may only be slow. */
    static final Duration GRACE = Duration.ofSeconds(3);

    /** A member's agent that is up has heard of an order by then. */
    private static final Duration LATEST_START = Duration.ofSeconds(10);

    /** @param until the operation's seconds so far, or in all */
    static HostLane of(Row<HostWork> row, Instant start, double until, boolean isRunning) {
        HostWork work = row.value();
        double began = secondsBetween(start, work.origin());
        HostWork.Tally before = !work.peers().isEmpty() && began > LATEST_START.toSeconds()
                ? absentUntil(began)
                : HostWork.Tally.NOTHING;
        HostWork.Tally tally = before.followedBy(WorkKind.WAITING, began, work.tally());
        Duration nextWithin = work.nextWithin();
        boolean isAtWork = nextWithin != null && row.age().compareTo(nextWithin.plus(GRACE)) <= 0;
        List<WorkSpan> spans = tally.spans();
        if (nextWithin != null && !spans.isEmpty() && until > tally.end()) {
            WorkSpan last = spans.getLast();
            double unseen = until - last.end();
            // After the end, a row that is still open has missed its last write.
            boolean goesOn = isAtWork && isRunning;
            spans = WorkSpans.append(
                    spans,
                    goesOn || unseen <= nextWithin.toSeconds()
                            ? new WorkSpan(
                                    last.kind(),
                                    last.end(),
                                    until,
                                    0,
                                    last.spent().scaledTo(unseen))
                            : WorkSpan.unmeasured(work.silence(), last.end(), until));
        }
        return new HostLane(
                work.host(),
                work.group(),
                !work.peers().isEmpty(),
                isAtWork,
                work.hardware(),
                new HostWork.Tally(spans, tally.stoodStill(), tally.moved(), tally.done()));
    }

    /** Of a member that should have written a record, and has not. It is taken to be like this one. */
    HostLane silentPeer(String peer, double until) {
        return new HostLane(peer, group, true, false, hardware, absentUntil(until));
    }

    private static HostWork.Tally absentUntil(double end) {
        HostWork.Tally nothing = HostWork.Tally.NOTHING;
        return new HostWork.Tally(
                List.of(WorkSpan.unmeasured(WorkKind.ABSENT, 0, end)), 0, nothing.moved(), nothing.done());
    }

    static double secondsBetween(Instant from, Instant to) {
        return Duration.between(from, to).toMillis() / 1000.0;
    }

    public List<WorkSpan> spans() {
        return tally.spans();
    }

    /** Whether the operation is still waiting for it. */
    boolean isBusy() {
        WorkKind step = spans().getLast().kind();
        return step == WorkKind.ABSENT || (isAtWork && step.isWork());
    }

    /** Of its bytes. It is 1 until it knows how many there are. */
    double shareLeft() {
        return 1 - (double) tally.done().bytes() / Math.max(1, tally.done().total());
    }

    double start() {
        return spans().getFirst().start();
    }

    /** When it had nothing left to do but wait. */
    public double finish() {
        return spans().stream()
                .filter(span -> span.kind() != WorkKind.WAITING)
                .mapToDouble(WorkSpan::end)
                .max()
                .orElse(0);
    }

    Optional<WorkSpan> lastOf(WorkKind kind) {
        return spans().reversed().stream().filter(span -> span.kind() == kind).findFirst();
    }

    double secondsOf(WorkKind kind) {
        return spans().stream()
                .filter(span -> span.kind() == kind)
                .mapToDouble(WorkSpan::seconds)
                .sum();
    }

    /** It adds up to {@code time}. Before and after its work the host counts as idle. */
    public Spent spentBefore(double time) {
        Spent recorded = spans().stream().map(span -> span.spentBefore(time)).reduce(Spent.NOTHING, Spent::plus);
        return recorded.plus(Spent.allOn(Cause.OTHERS, Math.max(0, time - recorded.total())));
    }
}
