package cutline.restore.rewind;

import cutline.control.Rows;
import cutline.restore.protocol.State;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.RestoreContext;
import java.time.Duration;

/**
 * While writes go on, clients can keep one document so busy that no transaction with it ever commits. Such a document is left
 * to a later round, the last of which blocks writes. Threads may share it.
 */
public final class Contention {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final RestoreContext job;
    private final TaskRun notes;

    public record Saved(boolean leftAny) {}

    Contention(RestoreContext job, TaskRun taskRun) {
        this.job = job;
        this.notes = taskRun.forTask(notesOf(taskRun.task()));
        if (notes.saved(Saved.class).isEmpty()) {
            notes.save(new Saved(false));
        }
    }

    /** For the leader, once every shard has done {@code task}. */
    static boolean hasLeftAny(TaskDispatcher dispatcher, Task task) {
        return dispatcher.saved(notesOf(task.name()), Saved.class).stream().anyMatch(Saved::leftAny);
    }

    /** Whether to leave a batch that has met a write conflict. After the first, another round is certain, so none waits. */
    synchronized boolean givesWayAfter(Duration tried) {
        if (notes.saved(Saved.class).orElseThrow().leftAny()) {
            return true;
        }
        if (tried.compareTo(PATIENCE) < 0 || areWritesBlocked()) {
            return false;
        }
        notes.save(new Saved(true));
        job.heldLease().post("left a batch for the next round, as clients keep writing to it");
        return true;
    }

    private boolean areWritesBlocked() {
        return State.rows(job.context().control())
                .value(Rows.ONLY)
                .orElseThrow()
                .block()
                .asked();
    }

    private static String notesOf(String task) {
        return "contention in " + task;
    }
}
