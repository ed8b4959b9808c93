package cutline.explain;

import cutline.archive.Group;
import cutline.control.Control;
import cutline.control.Operations;
import cutline.control.Rows;
import cutline.hardware.Hardware;
import cutline.work.Moved;
import cutline.work.Strand;
import cutline.work.WorkKind;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one host has done for one operation. Only its own agent writes it. Both instants are from the database's clock, so
 * the hosts' own need not agree.
 *
 * @param orderedAt when the operation took the lock; null if the agent came too late to see that
 * @param origin from which the spans count
 * @param peers in a restore by files, the members of its group that should have a record, itself included; else empty
 * @param hardware as it was known when the work began
 * @param nextWithin how soon the row will be written again; null once the work is over
 */
public record HostWork(
        String host,
        Group group,
        @Nullable Instant orderedAt,
        Instant origin,
        List<String> peers,
        Hardware hardware,
        Tally tally,
        @Nullable Duration nextWithin) {

    /** Supported by an agent that writes one. */
    public static final String FEATURE = "record of work";

    /** @param stoodStill for how many seconds its build was stopped, and the agent was not */
    public record Tally(List<WorkSpan> spans, double stoodStill, Moved moved, Strand.Done done) {
        static final Tally NOTHING = new Tally(List.of(), 0, Moved.NONE, new Strand.Done(0, 0));

        double end() {
            return spans.isEmpty() ? 0 : spans.getLast().end();
        }

        boolean has(WorkKind kind) {
            return spans.stream().anyMatch(span -> span.kind() == kind);
        }

        /** With what was measured from {@code start} on, after a gap of that kind. */
        Tally followedBy(WorkKind gap, double start, Tally later) {
            List<WorkSpan> all = spans;
            double from = Math.max(start, end());
            if (!spans.isEmpty()) {
                all = WorkSpans.append(all, WorkSpan.unmeasured(gap, end(), from));
            }
            for (WorkSpan span : later.spans) {
                all = WorkSpans.append(all, span.shifted(from));
            }
            return new Tally(
                    all,
                    stoodStill + later.stoodStill,
                    moved.plus(later.moved),
                    later.done.total() > 0 ? later.done : done);
        }
    }

    /** Named by host. */
    public static Rows<HostWork> rows(Control control, String operation) {
        return new Rows<>(control.table(), Operations.WORK + operation + "/", HostWork.class);
    }

    /** What the time after its last span counts as, if the agent has not written when it said that it would. */
    WorkKind silence() {
        boolean wasAtWork = !tally.spans.isEmpty() && tally.spans.getLast().kind() != WorkKind.WAITING;
        boolean isOwed = !peers.isEmpty() && !tally.has(WorkKind.RESTARTING);
        return nextWithin != null && (wasAtWork || isOwed) ? WorkKind.ABSENT : WorkKind.WAITING;
    }

    HostWork with(Tally latest, @Nullable Duration next) {
        return new HostWork(host, group, orderedAt, origin, peers, hardware, latest, next);
    }
}
