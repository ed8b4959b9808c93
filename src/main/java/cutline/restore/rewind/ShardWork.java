package cutline.restore.rewind;

import com.google.common.collect.Sets;
import cutline.diff.BodyFile;
import cutline.diff.ShardDiff;
import cutline.mongo.Endpoint;
import cutline.restore.fence.TransactionFence;
import cutline.restore.protocol.TaskArguments;
import cutline.restore.protocol.TaskArguments.Order;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.RestoreContext;
import cutline.restore.staging.Staging;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One holder's part of a rewind's tasks. It keeps its last survey, which only saves time: a successor makes its own. */
final class ShardWork implements AutoCloseable {
    private final RestoreContext job;
    private final TaskArguments taskArguments;
    private final HorizonCache horizons;
    private final BodyFile bodyFile = new BodyFile();
    private @Nullable ShardDiff latest;

    ShardWork(RestoreContext job, TaskArguments taskArguments, HorizonCache horizons) {
        this.job = job;
        this.taskArguments = taskArguments;
        this.horizons = horizons;
    }

    void run(TaskRun taskRun) {
        Task task = Task.kindOf(taskRun.task());
        if (task != Task.FILL && !job.desired().placement().targets().contains(job.shard())) {
            return;
        }
        Order order = taskArguments.require(taskRun.task());
        switch (task) {
            case FILL -> new Staging(job, taskRun.task(), horizons.planned(order)).fill(taskRun);
            case SURVEY -> taskRun.save(survey(order).damage().withUnfit(givenUp(taskRun, order)));
            case REWRITE -> rewrite(taskRun, order);
        }
    }

    @Override
    public void close() {
        if (latest != null) {
            latest.close();
        }
        bodyFile.close();
    }

    private static Set<UUID> givenUp(TaskRun taskRun, Order order) {
        return Sets.intersection(Set.copyOf(new Reloads(taskRun).all()), Set.copyOf(order.collections()));
    }

    /** The seal is set even if nothing is wrong here, to shut out the workers of a restore that failed. */
    private void rewrite(TaskRun taskRun, Order order) {
        Endpoint group = new Endpoint(job.context().place().primary(), job.heldLease()::progressed);
        TransactionFence fence =
                new TransactionFence(group, order.horizon(), job.heldLease().token());
        fence.seal();
        ShardDiff survey = latest != null && latest.horizon().equals(order.horizon()) ? latest : survey(order);
        new Rewriter(job, taskRun, survey, fence, order.collections()).run();
    }

    private ShardDiff survey(Order order) {
        job.heldLease().note("comparing with the log");
        ShardDiff survey = new ShardDiff(
                job.desired().past(),
                horizons.present(order.horizon()),
                job.shard(),
                horizons.kept(order),
                collection -> !IndexChanges.of(collection, job.shard()).isEmpty(),
                bodyFile);
        try (ShardDiff earlier = latest) {
            latest = survey;
            return job.heldLease().waiting(() -> {
                survey.run(earlier);
                return survey;
            });
        }
    }
}
