package cutline.rebuild;

import cutline.archive.DirtySpan;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Rows;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Cutline's own operations that ended after a lost shard's log does. None waits for the log before it reports. */
record MissedOperations(Control control, String shard, LogEnd end) {
    private static final Set<Operation.Kind> REPEATABLE = Set.of(Operation.Kind.RESTORE, Operation.Kind.UNDO);

    /** The other shards would keep a switch of which this one has a part or nothing. */
    void requireNoSwitch() {
        ClusterTime logged = end.read().max(end.settled());
        for (DirtySpan span : spans()) {
            boolean changedNothing = span.until().equals(span.after().next());
            // One that is running holds the lock, and may yet be cancelled.
            if (span.until().isAfter(logged)
                    && !changedNothing
                    && !control.operations().isRunning(span.operation())) {
                throw halfLost("restore " + span.operation());
            }
        }
        doneSinceEnd()
                .filter(result -> result.kind() == Operation.Kind.STANDBY)
                .findAny()
                .ifPresent(result -> {
                    throw halfLost("the promotion of standby " + result.id());
                });
    }

    /** An undo, a copy and a restore of single documents are lost like any other write, and can be repeated alone. */
    List<String> remarks() {
        DirtySpans spans = new DirtySpans(control);
        return doneSinceEnd()
                .filter(result -> REPEATABLE.contains(result.kind()) && !spans.has(result.id()))
                .map(result -> "What " + result.kind().label() + " " + result.id() + " wrote on " + shard
                        + " may be lost, as it ended after the log does. Check that, and run it again.")
                .toList();
    }

    private List<DirtySpan> spans() {
        return new Rows<>(control.table(), DirtySpans.ROW, DirtySpans.Spans.class)
                .value(Rows.ONLY)
                .map(DirtySpans.Spans::spans)
                .orElse(List.of());
    }

    private Stream<Result> doneSinceEnd() {
        return control.operations().results().list().stream()
                .filter(row -> !row.writtenAt().isBefore(end.settled().instant()))
                .map(Row::value)
                .filter(Result::done);
    }

    private Refused halfLost(String operation) {
        return new Refused(operation + " was changing the cluster after the log of " + shard + " ends, so a rebuild"
                + " would bring back only part of it; use --free-only, and then restore the whole cluster to a time"
                + " that 'cutline list' shows");
    }
}
