package cutline.explain;

import cutline.work.Spent;
import cutline.work.WorkKind;

/**
 * A stretch of one host's time at one kind of work.
 *
 * @param start in seconds, as is {@code end}
 * @param bytes of documents that it got done
 */
public record WorkSpan(WorkKind kind, double start, double end, long bytes, Spent spent) {
    /** One in which nothing was measured. */
    static WorkSpan unmeasured(WorkKind kind, double start, double end) {
        return new WorkSpan(kind, start, end, 0, Spent.allOn(kind.atRest(), end - start));
    }

    public double seconds() {
        return end - start;
    }

    WorkSpan shifted(double by) {
        return new WorkSpan(kind, start + by, end + by, bytes, spent);
    }

    /** With the one that follows it. It keeps the kind of the longer. */
    WorkSpan joined(WorkSpan next) {
        return new WorkSpan(
                next.seconds() > seconds() ? next.kind : kind,
                start,
                next.end,
                bytes + next.bytes,
                spent.plus(next.spent));
    }

    /** As if its causes were spread evenly over it. */
    Spent spentBefore(double time) {
        return spent.scaledTo(Math.max(0, Math.min(time, end) - start));
    }
}
