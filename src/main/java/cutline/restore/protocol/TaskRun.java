package cutline.restore.protocol;

import cutline.base.Failure;
import cutline.base.Records;
import cutline.job.HeldLease;
import cutline.work.Work;
import java.util.Optional;

/** One holder's turn at one task for its group. Any thread may use it. */
public final class TaskRun {
    private final HeldLease heldLease;
    private final String task;

    public TaskRun(HeldLease heldLease, String task) {
        this.heldLease = heldLease;
        this.task = task;
    }

    public HeldLease heldLease() {
        return heldLease;
    }

    public String task() {
        return task;
    }

    /** For progress that is saved under another name than this task's. */
    public TaskRun forTask(String other) {
        return new TaskRun(heldLease, other);
    }

    /** What this group's holders last saved for this task. */
    public <T extends Record> Optional<T> saved(Class<T> type) {
        return Optional.ofNullable(report().saved().get(task)).map(saved -> Records.fromDocument(saved, type));
    }

    /** Succeeds only while this holder has the highest token. {@code progress} must not grow with the data. */
    public synchronized void save(Record progress) {
        Report.update(heldLease, report -> report.saving(task, Records.toDocument(progress)));
    }

    /** Saves {@code progress} that no successor has to repeat, so that earlier failed attempts no longer count. */
    public void checkpoint(Record progress) {
        save(progress);
        heldLease.advanced();
    }

    /** Does the task, unless the group has done it or has failed. A failure is left for the leader to act on. */
    void serve(Route route) {
        if (report().done().contains(task) || report().failure() != null) {
            return;
        }
        try {
            Work.aside(() -> route.work(this));
            Report.update(heldLease, report -> report.finishing(task));
            heldLease.advanced();
        } catch (Failure failure) {
            Worker.fail(heldLease, failure);
        }
    }

    private Report report() {
        return heldLease.saved(Report.class).orElse(Report.NOTHING);
    }
}
