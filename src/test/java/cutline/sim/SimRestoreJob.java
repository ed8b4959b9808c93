package cutline.sim;

import cutline.base.Failure;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.Operation;
import cutline.job.Hold;
import cutline.job.Job;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.steps.Acceptance;
import cutline.restore.steps.Dirty;
import cutline.restore.steps.Ending;
import cutline.restore.steps.History;
import cutline.restore.steps.Leader;
import cutline.restore.steps.Orders;
import cutline.restore.steps.Route;
import cutline.restore.steps.Worker;
import java.util.List;
import java.util.Optional;

/** Runs the real leader, workers and ending of a restore on a {@link FakeTarget}. */
record SimRestoreJob(World world, FakeGroup group, SimProcess process, Operation operation) implements Job {
    /** It touches only staging and the write block, so its changes are nobody's. */
    static Ending ending(World world, SimProcess process) {
        return new Ending(new FakeTarget(world, process, "tidying"), history(process));
    }

    static Acceptance acceptance(World world, SimProcess process) {
        return new Acceptance(new FakeTarget(world, process, "tidying"), history(process));
    }

    static History history(SimProcess process) {
        return new History(process.control, Optional.of(process.archive), process);
    }

    @Override
    public void run(Hold hold) {
        Request request = Records.fromDocument(operation.request(), Request.class);
        FakeTarget target = new FakeTarget(world, process, operation.id());
        Route route = new FakeRoute(
                world,
                target,
                new Orders(process.control, operation.id()),
                world.shardNames().indexOf(group.group.shard()),
                request.method() == Request.Method.REWIND);
        if (group.group.leads()) {
            Leader.run(hold, request, target, history(process), dirty -> check(request, dirty), _ -> route);
        } else {
            Worker.run(process.control, hold, process, _ -> route);
        }
    }

    @Override
    public void fail(Hold hold, Failure failure) {
        if (group.group.leads()) {
            ending(world, process).fail(operation, hold.token(), failure.getMessage(), failure instanceof Refused);
        } else {
            Worker.fail(hold, failure);
        }
    }

    private Placement check(Request request, Dirty dirty) {
        if (request.from() == null) {
            process.archive.ledger().pin(operation.id(), request.time());
        }
        if (dirty != null) {
            dirty.requireRepairedBy(request);
        }
        return new Placement(world.shardNames(), List.of());
    }
}
