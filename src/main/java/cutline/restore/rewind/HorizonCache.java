package cutline.restore.rewind;

import com.google.common.collect.Lists;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Window;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.diff.ClusterAtHorizon;
import cutline.diff.CollectionPair;
import cutline.job.LogReceipt;
import cutline.past.CatalogSummary;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.SharedCatalogSummary;
import cutline.restore.protocol.SharedCatalogSummary.Saved;
import cutline.restore.protocol.TaskArguments.Order;
import cutline.restore.route.RestoreContext;
import cutline.run.RunReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One holder's view of the live cluster, horizon by horizon. */
final class HorizonCache {
    private final RestoreContext job;
    private final RunReader reader;
    private final SharedCatalogSummary summaries;
    private @Nullable AtHorizon latest;

    /** @param summary of the first horizon at which the catalogs were as they are */
    private record AtHorizon(ClusterAtHorizon present, CatalogSummary summary, List<CollectionPair> kept) {}

    HorizonCache(RestoreContext job) {
        this.job = job;
        this.reader = new RunReader(job.source().store());
        this.summaries = new SharedCatalogSummary(job.context().control(), job.operation());
    }

    /** Waits until the log reaches {@code horizon}. */
    ClusterAtHorizon present(ClusterTime horizon) {
        return at(horizon).present();
    }

    /** No catalog and no metadata has changed between that time and {@code horizon}. */
    ClusterTime unchangedSince(ClusterTime horizon) {
        return at(horizon).summary().time();
    }

    /** Those of the order's collections that can still be rewound in place. */
    List<CollectionPair> kept(Order order) {
        Set<UUID> named = Set.copyOf(order.collections());
        return at(order.horizon()).kept().stream()
                .filter(collection -> named.contains(collection.uuid()))
                .toList();
    }

    List<Planned> planned(Order order) {
        Set<UUID> named = Set.copyOf(order.collections());
        return job.desired().collections().stream()
                .filter(collection -> named.contains(collection.source().uuid()))
                .toList();
    }

    /**
     * Each round reads the unmerged links of these groups' logs again, and the restore remembers those that it has read. So a
     * store that throttles is asked for them early, and only for the newest while writes are blocked.
     */
    void readLinksAhead(Predicate<Group> groups) {
        if (latest == null || !job.source().store().isThrottling()) {
            return;
        }
        ClusterAtHorizon present = latest.present();
        job.heldLease()
                .waiting(() -> present.cluster().groups().stream()
                        .filter(groups)
                        .map(group -> present.view().group(group.id()).map(GroupView::unmergedSlices))
                        .toList());
    }

    private AtHorizon at(ClusterTime horizon) {
        if (latest == null || !latest.present().horizon().equals(horizon)) {
            AtHorizon earlier = latest;
            latest = summaries
                    .present(horizon)
                    .map(saved -> job.heldLease().waiting(() -> recall(saved, horizon)))
                    .or(() -> summaries
                            .unchangedSince(horizon)
                            .flatMap(since -> job.heldLease().waiting(() -> carriedOrRecalled(since, horizon))))
                    .orElseGet(() -> earlier != null && awaitUnchanged(earlier, horizon)
                            ? job.heldLease().waiting(() -> carry(earlier, horizon))
                            : look(horizon));
        }
        return latest;
    }

    /** Each group's log vouches for itself, so this reads nothing of the store. */
    private boolean awaitUnchanged(AtHorizon earlier, ClusterTime horizon) {
        ClusterTime since = earlier.summary().time();
        if (horizon.isBefore(earlier.present().horizon())) {
            return false;
        }
        job.history().hurryLogs(job.operation(), horizon);
        boolean unchanged = LogReceipt.awaitUnchanged(
                job.context().control(),
                job.source().store(),
                since,
                horizon,
                job.heldLease(),
                job.context().clock());
        if (unchanged) {
            summaries.saveUnchanged(since, horizon);
        }
        return unchanged;
    }

    private Optional<AtHorizon> carriedOrRecalled(ClusterTime since, ClusterTime horizon) {
        return latest != null && latest.summary().time().equals(since)
                ? Optional.of(carry(latest, horizon))
                : summaries.present(since).map(saved -> recall(saved, horizon));
    }

    private AtHorizon carry(AtHorizon earlier, ClusterTime horizon) {
        return new AtHorizon(describedBy(earlier.summary(), horizon), earlier.summary(), earlier.kept());
    }

    private ClusterAtHorizon describedBy(CatalogSummary summary, ClusterTime horizon) {
        ArchiveView view = job.history().archive().orElseThrow().viewOnDemand();
        return new ClusterAtHorizon(
                view, reader, ClusterAt.of(view, summary.at(horizon), reader).reusingCatalogsOf(lastSeen()));
    }

    /** A shard that joins meanwhile, or joins again, gets no image until the restore has ended. What it holds counts as dropped, and so is loaded. */
    private AtHorizon look(ClusterTime horizon) {
        UnaryOperator<Window> beganWith = window ->
                window.among(job.desired().placement().targets()::contains).withoutRejoined();
        ArchiveView view = job.history()
                .awaitLogged(job.operation(), horizon, beganWith, job.heldLease())
                .orElseThrow(() -> new Failure("a rewind needs every group's log up to now, and one has ended or has"
                        + " no image yet; use --method load"));
        return job.heldLease().waiting(() -> {
            ClusterAt cluster = view.window().contains(horizon)
                    ? ClusterAt.asOnServers(view, horizon, reader)
                    : ClusterAt.asOnServers(
                            view, horizon, beganWith.apply(view.window()).groupsAt(horizon), reader);
            ClusterAtHorizon present = new ClusterAtHorizon(
                    view,
                    reader,
                    cluster.reusingCatalogsOf(lastSeen())
                            .catalogsOf(job.desired().primaryShards()::containsKey));
            Rewindable.requireWholeLog(present, job.desired().past());
            List<CollectionPair> kept =
                    new RewindPlanner(job.desired(), present, job.request().keepTtlPaused()).kept();
            CatalogSummary summary = CatalogSummary.of(present.cluster());
            summaries.savePresent(summary, Lists.transform(kept, CollectionPair::uuid));
            return new AtHorizon(present, summary, kept);
        });
    }

    private ClusterAt lastSeen() {
        return latest == null ? job.desired().past() : latest.present().cluster();
    }

    /** Whoever left {@code saved} has seen every log reach its horizon. */
    private AtHorizon recall(Saved saved, ClusterTime horizon) {
        ClusterAtHorizon present = describedBy(saved.outline(), horizon);
        ClusterAt cluster = present.cluster();
        cluster.readAhead(job.shard());
        Map<UUID, CollectionAt> live = new HashMap<>();
        cluster.collections().forEach(collection -> live.put(collection.uuid(), collection));
        live.keySet().retainAll(Set.copyOf(saved.kept()));
        List<CollectionPair> kept = new ArrayList<>();
        for (Planned wanted : job.desired().collections()) {
            CollectionAt now = live.get(wanted.source().uuid());
            if (now != null) {
                kept.add(new CollectionPair(wanted.name(), wanted.source(), now, cluster));
            }
        }
        return new AtHorizon(present, saved.outline(), kept);
    }
}
