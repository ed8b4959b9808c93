package cutline.explain;

import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Machines;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Rows;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Finds an operation and its records in the control tables. */
public record Explanations(Control control) {
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);

    /** An agent notices the end, and writes its last, within this time. */
    private static final Duration LAST_WRITES = Duration.ofSeconds(2);

    /** The backup, restore or rebuild that is running, or else the one that ended last. */
    public Optional<String> latest() {
        return control.operations()
                .running()
                .filter(running -> isRecorded(running.kind()))
                .map(Operation::id)
                .or(() -> control.operations().results().list().stream()
                        .filter(row -> isRecorded(row.value().kind()))
                        .max(Comparator.comparing(Row::writtenAt))
                        .map(row -> row.value().id()));
    }

    /** For one that has only just ended, waits a moment for the agents' last writes. */
    public void awaitRecords(String id, Clock clock) {
        Rows<Result> results = control.operations().results();
        while (results.get(id)
                .filter(result -> result.age().compareTo(LAST_WRITES) < 0)
                .isPresent()) {
            clock.sleep(LOOK_EVERY);
        }
    }

    /** Empty if there is nothing to explain, which is no reason for a status to fail. */
    public Optional<Explanation> find(String id) {
        try {
            return Optional.of(of(id)).filter(found -> !found.hosts().isEmpty());
        } catch (Failure _) {
            return Optional.empty();
        }
    }

    public Explanation of(String id) {
        // The lock is read first, because the result is written before the lock is released.
        Optional<Row<Operation>> lock = control.operations()
                .lock()
                .get(Rows.ONLY)
                .filter(row -> row.value().id().equals(id));
        Optional<Row<Result>> result = control.operations().results().get(id);
        Explanation.Subject subject = result.map(
                        row -> new Explanation.Subject(id, row.value().kind(), false, row.writtenAt()))
                .or(() ->
                        lock.map(row -> new Explanation.Subject(id, row.value().kind(), true, row.readAt())))
                .orElseThrow(() -> new Failure("there is no backup or restore '" + id
                        + "', or it ended over two weeks ago; 'cutline list' shows the ids"));
        if (!isRecorded(subject.kind())) {
            throw new Refused(
                    id + " is not a backup, a restore or a rebuild, and only those keep a record of their work");
        }
        List<Row<HostWork>> rows = HostWork.rows(control, id).list();
        if (rows.isEmpty() && !subject.isRunning()) {
            throw new Refused("no agent recorded any work on " + subject.kind().label() + " " + id
                    + ": it ended before any began, or its agents were of an earlier release");
        }
        Instant begun = lock.map(Row::writtenAt).orElse(subject.until());
        return Explanation.of(subject, begun, rows, Machines.of(control)::at);
    }

    public static boolean isRecorded(Operation.Kind kind) {
        return kind == Operation.Kind.BACKUP || kind == Operation.Kind.RESTORE || kind == Operation.Kind.REBUILD;
    }
}
