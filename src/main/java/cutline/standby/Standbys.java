package cutline.standby;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.LiveAgents;
import cutline.control.Operation;
import cutline.mongo.Cluster;
import cutline.past.ClusterAt;
import cutline.past.Reading;
import cutline.restore.fence.Hosts;
import cutline.restore.route.MongoTarget;
import cutline.standby.mirror.LogBetween;
import cutline.standby.promotion.PromotionPlan;
import cutline.standby.protocol.Obstacle;
import cutline.standby.protocol.Pairing;
import cutline.standby.protocol.StandbyLeader;
import cutline.standby.protocol.StandbyRequest;
import cutline.store.StoreAddress;
import java.time.Instant;
import java.util.List;

/** What commands and agents do about a standby without holding a lease. */
public record Standbys(Cluster cluster) {
    /** Once this holds the lock, the agents do the rest. */
    public static Operation operation(StandbyRequest request, String startedBy, Instant now) {
        return new Operation(
                Operation.newId(now), Operation.Kind.STANDBY, startedBy, now, Records.toDocument(request), null);
    }

    /** Refuses unless the cluster is a standby. */
    public StandbyStatus status() {
        return cluster.control()
                .operations()
                .running()
                .flatMap(running -> StandbyStatus.read(cluster, running))
                .orElseThrow(() -> new Refused("this cluster is no standby"));
    }

    /** Refuses what the leader would refuse, and changes nothing. The result is what a promotion would give now. */
    public PromotionPlan checkStart(Archive source) {
        cluster.control().operations().requireIdle();
        LiveAgents.of(cluster.control()).requireUpgraded();
        MongoStandbySite.requireUnused(hosts());
        return checkPromotion(source, Reading.newest(source.view()), List.of());
    }

    /** The same for a promotion. */
    public PromotionPlan checkPromotion(Archive source, ClusterTime time, List<Pairing> known) {
        try {
            return Reading.of(source.store(), view -> PromotionPlan.check(hosts(), ClusterAt.of(view, time), known));
        } catch (Obstacle obstacle) {
            throw new Refused(String.valueOf(obstacle.getMessage()));
        }
    }

    /** Refuses what a shard would for want of log, by the time that it last reported. In a promotion the shard itself decides. */
    public static void checkLogTo(ClusterTime time, Archive source, StandbyStatus standby) {
        try {
            Reading.of(source.store(), view -> {
                view.groupsAt(time)
                        .forEach(group -> standby.timeOf(group.group())
                                .map(at -> new LogBetween(group, at.min(time), at.max(time)))
                                .filter(way -> !way.isBrokenByRejoining(() -> view))
                                .ifPresent(LogBetween::requireWhole));
                return view;
            });
        } catch (Obstacle obstacle) {
            throw new Refused(String.valueOf(obstacle.getMessage()));
        }
    }

    /** Refuses a store that does not go on from the one that {@code standby} has followed. */
    public void checkMove(StandbyStatus standby, StoreAddress address, Archive next) {
        LiveAgents.of(cluster.control()).requireUpgraded();
        ArchiveView view = next.view();
        if (!view.ledger().groups().containsAll(Lists.transform(standby.state().counted(), Pairing::source))) {
            throw new Refused(address.describe() + " does not hold the cluster that this standby follows");
        }
        ClusterTime reached =
                standby.state().source().horizon().max(standby.time().orElse(ClusterTime.MIN));
        if (Reading.newest(view).isBefore(reached)) {
            throw new Refused(
                    Refused.Kind.TIME,
                    address.describe() + " does not reach " + reached.describe()
                            + ", where the standby is; let the source move there first");
        }
    }

    /** It costs one small read on a cluster that never was a standby. */
    public void repair() {
        StandbyLeader.repair(cluster.control(), new MongoTarget(new Hosts(cluster, List.of(), () -> {})));
    }

    private Hosts hosts() {
        return new Hosts(cluster, cluster.connector().hosts(), () -> {});
    }
}
