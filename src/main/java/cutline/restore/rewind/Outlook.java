package cutline.restore.rewind;

import com.google.common.collect.Lists;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.restore.plan.Planned;
import cutline.restore.steps.Orders.Order;
import cutline.restore.steps.Outlines;
import cutline.restore.steps.Outlines.Sketch;
import cutline.restore.target.Assignment;
import cutline.run.RunReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One holder's view of the live cluster, horizon by horizon. */
final class Outlook {
    private final Assignment job;
    private final RunReader reader;
    private final Outlines outlines;
    private @Nullable Sight latest;

    private record Sight(Present present, List<Kept> kept) {}

    Outlook(Assignment job) {
        this.job = job;
        this.reader = new RunReader(job.source().store());
        this.outlines = new Outlines(job.site().control(), job.operation());
    }

    /** Waits until the log reaches {@code horizon}. */
    Present present(ClusterTime horizon) {
        return sight(horizon).present();
    }

    /** Those of the order's collections that can still be rewound in place. */
    List<Kept> kept(Order order) {
        Set<UUID> named = Set.copyOf(order.collections());
        return sight(order.horizon()).kept().stream()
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
            latest = outlines.present(horizon)
                    .map(sketch -> job.hold().waiting(() -> recall(sketch)))
                    .orElseGet(() -> look(horizon));
        }
        return latest;
    }

    private Sight look(ClusterTime horizon) {
        ArchiveView view = job.history()
                .awaitLogged(job.operation(), horizon, job.hold())
                .orElseThrow(() -> new Failure("a rewind needs every group's log up to now, and one has ended or has"
                        + " no image yet; use --method load"));
        return job.hold().waiting(() -> {
            Present present = Present.at(horizon, view, reader);
            present.requireWholeLog(job.blueprint().past());
            List<Kept> kept =
                    new Comparison(job.blueprint(), present, job.request().keepTtlPaused()).kept();
            outlines.savePresent(present.cluster(), Lists.transform(kept, Kept::uuid));
            return new Sight(present, kept);
        });
    }

    /** Whoever left {@code sketch} has seen every log reach its horizon. */
    private Sight recall(Sketch sketch) {
        ArchiveView view = job.history().archive().orElseThrow().viewOnDemand();
        ClusterAt cluster = ClusterAt.of(view, sketch.outline(), reader);
        cluster.readAhead(job.shard());
        Map<UUID, CollectionAt> live = new HashMap<>();
        cluster.collections().forEach(collection -> live.put(collection.uuid(), collection));
        live.keySet().retainAll(Set.copyOf(sketch.kept()));
        List<Kept> kept = new ArrayList<>();
        for (Planned wanted : job.blueprint().collections()) {
            CollectionAt now = live.get(wanted.source().uuid());
            if (now != null) {
                kept.add(new Kept(wanted, now, cluster));
            }
        }
        return new Sight(new Present(view, reader, cluster), kept);
    }
}
