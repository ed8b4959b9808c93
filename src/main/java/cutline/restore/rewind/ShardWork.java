package cutline.restore.rewind;

import com.google.common.collect.Sets;
import cutline.restore.load.Staging;
import cutline.restore.steps.Orders;
import cutline.restore.steps.Orders.Order;
import cutline.restore.steps.Shift;
import cutline.restore.target.Assignment;
import cutline.restore.target.Endpoint;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One holder's part of a rewind's tasks. It keeps its last survey, which only saves time: a successor makes its own. */
final class ShardWork implements AutoCloseable {
    private final Assignment job;
    private final Orders orders;
    private final Outlook outlook;
    private final Shelf shelf = new Shelf();
    private @Nullable Survey latest;

    ShardWork(Assignment job, Orders orders, Outlook outlook) {
        this.job = job;
        this.orders = orders;
        this.outlook = outlook;
    }

    void run(Shift shift) {
        Task task = Task.kindOf(shift.task());
        if (task != Task.FILL && !job.blueprint().placement().targets().contains(job.shard())) {
            return;
        }
        Order order = orders.require(shift.task());
        switch (task) {
            case FILL -> new Staging(job, shift.task(), outlook.planned(order)).fill(shift);
            case SURVEY -> shift.save(survey(order).damage().withUnfit(givenUp(shift, order)));
            case REWRITE -> rewrite(shift, order);
        }
    }

    @Override
    public void close() {
        if (latest != null) {
            latest.close();
        }
        shelf.close();
    }

    private static Set<UUID> givenUp(Shift shift, Order order) {
        return Sets.intersection(Set.copyOf(new Reloads(shift).all()), Set.copyOf(order.collections()));
    }

    /** The seal is set even if nothing is wrong here, to shut out the workers of a restore that failed. */
    private void rewrite(Shift shift, Order order) {
        Endpoint group = new Endpoint(job.site().place().primary(), job.hold()::progressed);
        Fence fence = new Fence(group, order.horizon(), job.hold().token());
        fence.seal();
        Survey survey = latest != null && latest.horizon().equals(order.horizon()) ? latest : survey(order);
        new Rewriter(job, shift, survey, fence, order.collections()).run();
    }

    private Survey survey(Order order) {
        job.hold().note("comparing with the log");
        Survey survey = new Survey(
                job.blueprint().past(), outlook.present(order.horizon()), job.shard(), outlook.kept(order), shelf);
        try (Survey earlier = latest) {
            latest = survey;
            return job.hold().waiting(() -> {
                survey.run(earlier);
                return survey;
            });
        }
    }
}
