package cutline.restore.files;

import cutline.base.Fenced;
import cutline.base.Units;
import cutline.control.LargeRow;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.RestoreContext;
import cutline.restore.staging.Staging;
import java.util.List;
import java.util.Optional;

/**
 * Loads the collections whose staging a client has moved. Each round is a task of its own, and replaces all that has moved so
 * far. Round 0 is only the {@link DatabaseHomes} that the restore began with.
 */
record MovedStaging(RestoreContext job) {
    private static final String TASK = "load what has moved, round ";

    static boolean isTask(String task) {
        return task.startsWith(TASK);
    }

    void noteHomes() {
        fixHomes(0);
    }

    /** Whether nothing has moved since the last round began. */
    boolean isCurrent(TaskDispatcher dispatcher) {
        return homes(rounds(dispatcher))
                .value()
                .filter(last -> !last.equals(DatabaseHomes.now(job)))
                .isEmpty();
    }

    /** The same, and no move is on its way. */
    boolean isSettled(TaskDispatcher dispatcher) {
        return !DatabaseHomes.moves(job).isRunning() && isCurrent(dispatcher);
    }

    /** For the leader, once every group is ready. It goes on with a round that an earlier leader began. */
    void load(TaskDispatcher dispatcher) {
        last(dispatcher).ifPresent(staging -> staging.build(dispatcher));
        while (!isSettled(dispatcher)) {
            if (DatabaseHomes.moves(job).awaitEnd()) {
                continue;
            }
            int round = rounds(dispatcher) + 1;
            fixHomes(round);
            Staging staging = in(round);
            job.heldLease()
                    .post("loading " + Units.count(staging.collections().size(), "collection")
                            + ", as a database has moved");
            staging.discardEarlierCopies(dispatcher);
            staging.build(dispatcher);
        }
    }

    Optional<Staging> last(TaskDispatcher dispatcher) {
        return Optional.of(rounds(dispatcher)).filter(round -> round > 0).map(this::in);
    }

    /** After another move, the next round replaces this one. */
    void fill(TaskRun taskRun) {
        int round = Integer.parseInt(taskRun.task().substring(TASK.length()));
        DatabaseHomes.moves(job).againIfItFails(() -> {
            if (requireHomes(round).equals(DatabaseHomes.now(job))) {
                in(round).fill(taskRun);
            } else {
                in(round).abandon(taskRun);
            }
            return true;
        });
    }

    private Staging in(int round) {
        List<Planned> moved = job.desired().collections().stream()
                .filter(requireHomes(round).movedSince(requireHomes(0)))
                .toList();
        return new Staging(job, TASK + round, moved);
    }

    private static int rounds(TaskDispatcher dispatcher) {
        return (int)
                dispatcher.state().tasks().stream().filter(MovedStaging::isTask).count();
    }

    private void fixHomes(int round) {
        homes(round).fix(() -> DatabaseHomes.now(job));
    }

    private DatabaseHomes requireHomes(int round) {
        return homes(round).value().orElseThrow(() -> new Fenced("the restore has ended", 0));
    }

    private LargeRow<DatabaseHomes> homes(int round) {
        return FilesRows.homes(job.context().control(), job.operation(), round);
    }
}
