package cutline.standby;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.EarlierStores;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.mongo.Access;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.schema.LiveCatalog;
import cutline.standby.promotion.AbandonedPromotion;
import cutline.standby.promotion.PromotedMetadata;
import cutline.standby.promotion.PromotionPlan;
import cutline.standby.promotion.RoutingTable;
import cutline.standby.protocol.Pairing;
import cutline.standby.protocol.Promotion;
import cutline.standby.protocol.StandbySite;
import cutline.standby.protocol.StandbyState;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import cutline.store.RememberingStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The real {@link StandbySite}. */
final class MongoStandbySite implements StandbySite {
    /** A rehearsal reads every group's catalog. */
    private static final Duration REHEARSE_EVERY = Duration.ofMinutes(5);

    private static final Duration WHILE_UNFIT = Duration.ofSeconds(10);

    /** A busy balancer changes the metadata all the time, and the horizon waits for each rehearsal. */
    private static final int REST_PER_REHEARSAL = 5;

    private final Hosts hosts;
    private final Archive source;

    /** The source's first store, and the one that it has moved to. */
    private final List<StoreAddress> followed;

    private final Clock clock;

    /** For the horizon alone: in a bucket that is put back, a key comes to name another object. */
    private final ObjectStore remembering;

    private @Nullable Rehearsed last;
    private @Nullable DesiredState routed;
    private @Nullable Look looked;

    private record Look(StandbyState.Sighting sighting, SlowestLog slowest) {}

    /** What the checks of a promotion gave, when the source had {@code groups}. */
    private record Rehearsed(
            List<Group> groups,
            List<Pairing> pairs,
            @Nullable String problem,
            ClusterTime time,
            Duration took,
            Duration at) {}

    MongoStandbySite(Hosts hosts, Archive source, List<StoreAddress> followed, Clock clock) {
        this.hosts = hosts;
        this.source = source;
        this.followed = followed;
        this.remembering = new RememberingStore(source.store());
        this.clock = clock;
    }

    /** As far as a command can tell, with its own login. */
    static void requireUnused(Hosts hosts) {
        hosts.control().requireClean();
        if (hosts.control()
                .settings()
                .value(Rows.ONLY)
                .filter(Settings::keepLog)
                .isPresent()) {
            throw new Refused(
                    "this cluster is being backed up, and a standby's backups would hold nothing; run 'cutline uninstall' first");
        }
        requireEmpty(LiveCatalog.read(hosts, _ -> true));
    }

    private static void requireEmpty(LiveCatalog live) {
        List<String> names = live.collections().keySet().stream()
                .filter(name -> Namespaces.isBackedUp(name.db(), name.collection()))
                .map(Name::toString)
                .toList();
        if (!names.isEmpty()) {
            throw new Refused("a standby must start empty, and this cluster holds " + Units.some(names));
        }
    }

    private void requirePrivileges() {
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, hosts.allGroups(), group -> Access.STANDBY.require(group.server()));
    }

    @Override
    public void requireSuitable() {
        requireUnused(hosts);
        requirePrivileges();
        Parallel.forEach(
                Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), group -> requireEmpty(LiveCatalog.read(group, _ -> true)));
    }

    @Override
    public StandbyState.Sighting look(List<Pairing> known) {
        Look latest = looked;
        if (latest == null
                || !latest.sighting().pairs().equals(known)
                || latest.slowest().callsForNewView()) {
            looked = null;
            latest = lookAtEveryGroup(known);
            looked = latest;
        }
        return latest.sighting();
    }

    private Look lookAtEveryGroup(List<Pairing> known) {
        return Reading.of(remembering, view -> {
            ClusterTime horizon = Reading.newest(view);
            List<Group> groups = view.window().groupsAt(horizon);
            Rehearsed seen = last;
            if (seen == null
                    || !seen.groups().equals(groups)
                    || !seen.pairs().equals(known)
                    || isOutdated(seen, view)
                    || clock.since(seen.at()).compareTo(seen.problem() == null ? REHEARSE_EVERY : WHILE_UNFIT) > 0) {
                seen = rehearse(ClusterAt.of(view, horizon), groups, known);
                last = seen;
            }
            return new Look(
                    new StandbyState.Sighting(horizon, seen.pairs(), seen.problem()),
                    SlowestLog.in(view, groups, clock));
        });
    }

    private boolean isOutdated(Rehearsed seen, ArchiveView view) {
        return clock.since(seen.at()).compareTo(seen.took().multipliedBy(REST_PER_REHEARSAL)) >= 0
                && view.groups().stream()
                        .filter(group -> seen.groups().contains(group.group()))
                        .flatMap(group -> Stream.ofNullable(group.log().metadataChanged()))
                        .anyMatch(seen.time()::isBefore);
    }

    private Rehearsed rehearse(ClusterAt past, List<Group> groups, List<Pairing> known) {
        Duration start = clock.uptime();
        noteFollowed(past);
        List<Pairing> pairs = PromotionPlan.pair(hosts, past, known);
        try {
            PromotionPlan _ = PromotionPlan.check(hosts, past, pairs);
            requirePrivileges();
            return new Rehearsed(groups, pairs, null, past.time(), clock.since(start), clock.uptime());
        } catch (MissingObject replaced) {
            throw replaced;
        } catch (Failure unfit) {
            return new Rehearsed(groups, pairs, unfit.getMessage(), past.time(), clock.since(start), clock.uptime());
        }
    }

    /** As it goes, since the source may move again. */
    private void noteFollowed(ClusterAt past) {
        followed.forEach(store -> new EarlierStores(hosts.control())
                .noteReading(store, past.groups().getFirst()));
    }

    @Override
    public StandbySite.Checked plan(StandbyState state) {
        Promotion promotion = state.promotion();

        requirePrivileges();
        return Reading.of(new RememberingStore(source.store()), view -> {
            PromotionPlan plan = PromotionPlan.check(
                    hosts, ClusterAt.of(view, promotion.time()), state.source().pairs());
            plan.share(hosts.control(), promotion);
            return new StandbySite.Checked(plan.pairs(), plan.remarks(hosts, promotion.users()));
        });
    }

    @Override
    public void requireOffered(ClusterTime time) {
        List<GroupView> _ = Reading.of(source.store(), view -> view.groupsAt(time));
    }

    @Override
    public void route(StandbyState state) {
        DesiredState desired = desired(state);
        if (hosts.isSharded()) {
            new RoutingTable(hosts, desired, state).write();
        }
        noteFollowed(desired.past());
        new PromotedMetadata(hosts, desired, state).restore(source);
    }

    @Override
    public void allowMigrations(StandbyState state) {
        if (hosts.isSharded()) {
            new RoutingTable(hosts, desired(state), state).allowMigrations();
        }
    }

    @Override
    public void removeNamed(StandbyState state) {
        new AbandonedPromotion(hosts, PromotionPlan.catalog(hosts, source, state), state.namedAt()).remove();
    }

    /** Only one promotion ever gets as far as routing. */
    private DesiredState desired(StandbyState state) {
        if (routed == null) {
            routed = PromotionPlan.shared(hosts, source, state).desired();
        }
        return routed;
    }

    @Override
    public void forget(Promotion promotion) {
        PromotionPlan.forget(hosts.control(), promotion);
    }
}
