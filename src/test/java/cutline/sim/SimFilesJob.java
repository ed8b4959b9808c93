package cutline.sim;

import cutline.base.Failure;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.restore.files.FilesRows;
import cutline.restore.files.GroupFileSwap;
import cutline.restore.files.GroupFiles;
import cutline.restore.files.GroupState;
import cutline.restore.protocol.FilesRowIds;
import cutline.restore.protocol.TaskRun;
import cutline.sim.ReplicatedData.Kind;

/**
 * The real {@link GroupFiles} and {@link GroupFileSwap} over one {@link FakeReplicaSet}. The switch and the ending around it are one
 * write each here; {@link ShardedFilesSimulation} runs the real ones.
 */
record SimFilesJob(SimStagedGroup group) implements Job {
    @Override
    public void run(HeldLease heldLease) {
        if (!group.set.switches.containsKey(group.id)) {
            FilesRows rows = new FilesRows(group.process.control, group.id, group.set.group);
            new GroupFiles(rows, new SimGroupSteps(group, rows, heldLease), new TaskRun(heldLease, "fill"))
                    .runUntil(GroupState.READY);
            group.withdrawMembersWithoutFiles();
        }
        end(true);
    }

    @Override
    public void fail(HeldLease heldLease, Failure failure) {
        group.set.reasons.putIfAbsent(group.id, failure.getMessage());
        end(false);
    }

    private void end(boolean wanted) {
        SimProcess process = group.process;
        String id = group.id;
        boolean switches =
                process.call(() -> group.set.switches.computeIfAbsent(id, _ -> wanted), FakeReplicaSet::lost);
        if (!switches) {
            write(Kind.DROP_TRIPWIRE);
        }
        write(switches ? Kind.RENAME : Kind.DROP_STAGING);
        write(Kind.DROP_TRIPWIRE);
        FilesRowIds.discard(process.control, id);
        process.control.operations().finish(new Result(id, Operation.Kind.RESTORE, switches, null, null, 0, 0));
    }

    private void write(Kind kind) {
        group.commit(_ -> group.set.append(kind, group.id));
    }
}
