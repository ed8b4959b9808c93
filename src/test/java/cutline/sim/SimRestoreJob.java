package cutline.sim;

import cutline.base.Failure;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.job.PollBackoff;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.protocol.Acceptance;
import cutline.restore.protocol.Dirty;
import cutline.restore.protocol.Leader;
import cutline.restore.protocol.RestoreFinisher;
import cutline.restore.protocol.Route;
import cutline.restore.protocol.State;
import cutline.restore.protocol.TargetArchive;
import cutline.restore.protocol.TaskArguments;
import cutline.restore.protocol.Worker;
import java.util.List;
import java.util.Optional;

/** Runs the real leader, workers and ending of a restore on a {@link FakeTarget}. */
record SimRestoreJob(World world, FakeGroup group, SimProcess process, Operation operation) implements Job {
    /** It touches only staging and the write block, so its changes are nobody's. */
    static RestoreFinisher ending(World world, SimProcess process) {
        return new RestoreFinisher(new FakeTarget(world, process, "tidying"), history(process));
    }

    static Acceptance acceptance(World world, SimProcess process) {
        // It finishes the drops that the failed restore has sent.
        String failed =
                State.rows(world.control).value(Rows.ONLY).map(State::operation).orElse("tidying");
        return new Acceptance(new FakeTarget(world, process, failed), history(process));
    }

    static TargetArchive history(SimProcess process) {
        return new TargetArchive(process.control, Optional.of(process.archive), process);
    }

    @Override
    public void run(HeldLease heldLease) {
        Request request = Records.fromDocument(operation.request(), Request.class);
        FakeTarget target = new FakeTarget(world, process, operation.id());
        Route route = request.method() == Request.Method.FILES
                ? new SimFilesRoute(world, process, heldLease)
                : new FakeRoute(
                        world,
                        target,
                        new TaskArguments(process.control, operation.id()),
                        world.shardNames().indexOf(group.group.shard()),
                        request.method() == Request.Method.REWIND,
                        !request.scope().whole());
        if (group.group.leads()) {
            Leader.run(heldLease, request, target, history(process), dirty -> check(request, dirty), _ -> route);
        } else {
            Worker.run(process.control, heldLease, () -> polling(heldLease), _ -> route);
        }
    }

    @Override
    public void fail(HeldLease heldLease, Failure failure) {
        if (group.group.leads()) {
            ending(world, process).fail(operation, heldLease.token(), failure.getMessage(), Refused.kindOf(failure));
        } else {
            Worker.fail(heldLease, failure);
        }
    }

    /** The simulation has no doorbell. */
    private Runnable polling(HeldLease heldLease) {
        PollBackoff backoff = new PollBackoff(heldLease, process);
        return () -> backoff.pause("");
    }

    private Placement check(Request request, Dirty dirty) {
        if (request.from() == null) {
            process.archive.ledger().pin(operation.id(), request.time());
        }
        if (dirty != null) {
            dirty.requireRepairedBy(request);
        }
        return new Placement(world.targets(), List.of());
    }
}
