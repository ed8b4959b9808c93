package cutline.restore.rewind;

import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.restore.plan.Planned;
import cutline.restore.steps.Orders.Order;
import cutline.restore.target.Assignment;
import cutline.run.RunReader;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One holder's view of the live cluster, horizon by horizon. */
final class Outlook {
    private final Assignment job;
    private final RunReader reader;
    private @Nullable Sight latest;

    private record Sight(Present present, Comparison comparison) {}

    Outlook(Assignment job) {
        this.job = job;
        this.reader = new RunReader(job.source().store());
    }

    /** Waits until the log reaches {@code horizon}. */
    Present present(ClusterTime horizon) {
        return sight(horizon).present();
    }

    /** Those of the order's collections that can still be rewound in place. */
    List<Kept> kept(Order order) {
        Set<UUID> named = Set.copyOf(order.collections());
        return sight(order.horizon()).comparison().kept().stream()
                .filter(collection -> named.contains(collection.uuid()))
                .toList();
    }

    List<Planned> planned(Order order) {
        Set<UUID> named = Set.copyOf(order.collections());
        return job.blueprint().collections().stream()
                .filter(collection -> named.contains(collection.source().uuid()))
                .toList();
    }

    private Sight sight(ClusterTime horizon) {
        if (latest == null || !latest.present().horizon().equals(horizon)) {
            ArchiveView view = job.history()
                    .awaitLogged(job.operation(), horizon, job.hold())
                    .orElseThrow(
                            () -> new Failure("a rewind needs every group's log up to now, and one has ended or has"
                                    + " no image yet; use --method load"));
            latest = job.hold().waiting(() -> {
                Present present = Present.at(horizon, view, reader);
                present.requireWholeLog(job.blueprint().past());
                return new Sight(present, new Comparison(job.blueprint(), present));
            });
        }
        return latest;
    }
}
