package cutline.restore.staging;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import cutline.archive.Group;
import cutline.base.Parallel;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import cutline.restore.preflight.Privileges;
import cutline.restore.protocol.Swap;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.MoveBars;
import cutline.restore.schema.RoutingEntries;
import cutline.restore.schema.ShardCatalogs;
import cutline.restore.schema.ShardRouting;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/** Chooses the sharded collections that a switch under the write block renames {@link Swap#together}. */
public record RenameChoice(RestoreContext job) {
    /** With more, the server's own rename blocks for less: it writes and deletes ranges after it has let clients in again. */
    private static final int MOST_RANGES = 10_000;

    /** Before writes are blocked, creates the tables that the switch needs: the bars, and those in which shards keep ranges. */
    void prepare() {
        Set<Name> names = candidates();
        if (names.isEmpty()) {
            return;
        }
        Hosts hosts = job.hosts();
        Set<String> databases = names.stream().map(Name::db).collect(Collectors.toSet());
        new MoveBars(
                        hosts,
                        databases.stream()
                                .map(db -> MoveBars.of(db, job.operation()))
                                .collect(Collectors.toSet()))
                .place();
        Map<String, String> homes = ShardCatalogs.homes(hosts);
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, hosts.dataShards(), shard -> {
            Set<Name> held = LiveCatalog.read(hosts.shard(shard), databases::contains)
                    .collections()
                    .keySet();
            new ShardRouting(hosts.shard(shard))
                    .makeRoomFor(Sets.filter(names, name -> held.contains(name) || shard.equals(homes.get(name.db()))));
        });
    }

    List<Swap> applyTo(List<Swap> swaps) {
        Set<Name> chosen = candidates();
        if (chosen.isEmpty()) {
            return swaps;
        }
        leaveOutByWhatTheyReplace(chosen);
        return swaps.stream()
                .map(swap -> swap.leavesStaging() && chosen.contains(swap.name()) ? swap.goingTogether() : swap)
                .toList();
    }

    /** Going by the backup alone. */
    public static boolean couldGoTogether(Planned collection) {
        return collection.isSharded()
                && !collection.source().isCapped()
                && !collection.source().isTimeSeries()
                && collection.ranges().size() <= MOST_RANGES;
    }

    private Set<Name> candidates() {
        Set<Name> candidates = job.desired().collections().stream()
                .filter(RenameChoice::couldGoTogether)
                .map(Planned::name)
                .collect(Collectors.toCollection(HashSet::new));
        return candidates.size() >= Swap.MANY && allAgentsCan() ? candidates : new HashSet<>();
    }

    private boolean allAgentsCan() {
        return LiveAgents.of(job.context().control()).in(Group::leads).allSupport(AgentInfo.MANY_COLLECTIONS)
                && Privileges.allowRenamesTogether(job.hosts());
    }

    /** A shard must not be asked for a rename that it may refuse, as by then the config group has decided it. */
    private void leaveOutByWhatTheyReplace(Set<Name> chosen) {
        RoutingEntries entries = new RoutingEntries(job.hosts());
        Map<Name, BsonDocument> replaced = Maps.filterKeys(entries.all(), Set.copyOf(chosen)::contains);
        Map<UUID, Long> ranges = entries.countRanges(Collections2.transform(replaced.values(), RoutingEntries::uuidOf));
        replaced.forEach((name, entry) -> {
            if (entry.containsKey("timeseriesFields")
                    || ranges.getOrDefault(RoutingEntries.uuidOf(entry), 0L) > MOST_RANGES) {
                chosen.remove(name);
            }
        });
        Set<String> databases = chosen.stream().map(Name::db).collect(Collectors.toSet());
        job.target().encrypted(databases::contains).forEach(chosen::remove);
    }
}
