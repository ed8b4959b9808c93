package cutline.restore;

import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Records;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.job.Hold;
import cutline.job.Job;
import cutline.job.Site;
import cutline.restore.files.MemberBuild;
import cutline.restore.files.MemberService;
import cutline.restore.load.LoadRoute;
import cutline.restore.plan.Request;
import cutline.restore.steps.State;
import cutline.restore.target.Assignment;

/** What the agent of every shard member does for that member in a restore by files, whoever holds its group's job. */
public record MemberJob(Site site, MemberService service, Operation operation) implements Job {
    public static boolean isNeededFor(Operation operation) {
        return operation.kind() == Operation.Kind.RESTORE
                && Records.fromDocument(operation.request(), Request.class).method() == Request.Method.FILES;
    }

    @Override
    public void run(Hold hold) {
        Reopening<Assignment> assignment = new Reopening<>(() -> open(hold));
        new MemberBuild(site, service, hold, operation.id())
                .run((standalone, notebook) -> assignment.run(job -> new LoadRoute(job).fill(standalone, notebook)));
    }

    @Override
    public void fail(Hold hold, Failure failure) {
        MemberBuild.fail(hold, failure);
    }

    private Assignment open(Hold hold) {
        State state = State.rows(site.control())
                .value(Rows.ONLY)
                .filter(latest -> latest.operation().equals(operation.id()))
                .orElseThrow(() -> new Fenced("the restore has ended", 0));
        return new RestoreJob(site, operation).assignment(state, hold);
    }
}
