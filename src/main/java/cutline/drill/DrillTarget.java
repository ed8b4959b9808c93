package cutline.drill;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.past.ClusterAt;
import cutline.past.Reading;
import cutline.past.ShardAt;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The shard that a drill restores, and the time. */
public record DrillTarget(String shard, ClusterTime time) {
    /**
     * Refuses a shard or time that the store lacks. {@link DrillChoice} picks whichever is null.
     *
     * @param shard its replica set's name will do too, which is what {@code status} shows
     */
    public static DrillTarget choose(
            ObjectStore store, @Nullable String shard, @Nullable ClusterTime time, Map<String, Instant> provedAt) {
        return Reading.of(store, view -> {
            // Otherwise the times behind a damaged link would be refused, or never picked.
            view.groups().forEach(GroupView::requireSound);
            ClusterTime latest = time == null ? Reading.newest(view) : time;
            List<Group> shards = shardsAt(view, latest);
            if (shards.isEmpty()) {
                throw new Refused("the cluster had no shard at " + latest.describe());
            }
            DrillChoice choice = new DrillChoice(new Random());
            String chosen = shard == null
                    ? choice.shard(Lists.transform(shards, Group::shard), provedAt)
                    : named(shard, shards, latest);
            return new DrillTarget(
                    chosen,
                    time != null
                            ? time
                            : DrillChoice.meaningful(
                                    choice.time(
                                            view.window().spans(),
                                            at -> Lists.transform(shardsAt(view, at), Group::shard)
                                                    .contains(chosen)),
                                    new Archive(store).wrongTimes().read()));
        });
    }

    /** From the ledger alone, so that a drill of a store with damaged chains has a shard under which to fail. */
    public static Optional<DrillTarget> despiteDamage(
            Archive archive, @Nullable String shard, @Nullable ClusterTime time, Map<String, Instant> provedAt) {
        LedgerState ledger = archive.contents();
        List<Group> groups = ledger.groups();
        List<String> shards = groups.stream()
                .filter(group -> group.role() != Group.Role.CONFIG || groups.size() == 1)
                .map(Group::shard)
                .toList();
        return ledger.lastDone().map(Outcome::time).map(backedUp -> {
            ClusterTime at = time == null ? backedUp : time;
            return new DrillTarget(
                    shard == null ? new DrillChoice(new Random()).shard(shards, provedAt) : named(shard, groups, at),
                    at);
        });
    }

    private static String named(String name, List<Group> shards, ClusterTime time) {
        List<String> names = Lists.transform(shards, Group::shard);
        return names.contains(name)
                ? name
                : shards.stream()
                        .filter(group -> group.name().equals(name))
                        .map(Group::shard)
                        .findAny()
                        .orElseThrow(() -> new Refused("the cluster had no shard named '" + name + "' at "
                                + time.describe() + "; it had " + String.join(", ", names)));
    }

    private static List<Group> shardsAt(ArchiveView view, ClusterTime time) {
        return view.groupsAt(time).stream()
                .map(GroupView::group)
                .filter(group -> group.role() != Group.Role.CONFIG || hadConfigShard(view, time))
                .toList();
    }

    private static boolean hadConfigShard(ArchiveView view, ClusterTime time) {
        try {
            return Lists.transform(ClusterAt.of(view, time).shards(), ShardAt::name)
                    .contains(Group.CONFIG_SHARD);
        } catch (Damaged | MissingObject _) {
            // The drill of any shard meets this too, and then its failure is recorded.
            return false;
        }
    }
}
