package cutline.restore.route;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import cutline.base.Parallel;
import cutline.mongo.Endpoint;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.schema.RoutingEntries;
import cutline.restore.schema.RoutingEntries.Rename;
import cutline.restore.schema.ShardCatalogs;
import cutline.restore.schema.Zones;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Renames many collections that only their own shard knows of, while the write block keeps all other DDL out. The config group is
 * asked once for them all, and each shard's majority is waited for once.
 */
record UnshardedRenames(Hosts hosts) {
    void perform(List<Rename> renames) {
        Map<String, List<Rename>> byDatabase =
                renames.stream().collect(Collectors.groupingBy(each -> each.to().db()));
        Map<String, String> homes = ShardCatalogs.homes(hosts);
        ListMultimap<Endpoint, Rename> byHome = ArrayListMultimap.create();
        byDatabase.forEach((db, some) ->
                byHome.putAll(homes.containsKey(db) ? hosts.shard(homes.get(db)) : hosts.homeOf(db), some));
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, byHome.keySet(), home -> {
            Parallel.forEach(Hosts.SIDE_BY_SIDE, byHome.get(home), new LocalRenames(hosts, home)::rename);
            home.awaitMajority();
        });
    }

    /** Tells those that {@link #perform} may be given, as of now. */
    Predicate<Rename> isLocal() {
        Set<Name> known = Sets.union(new RoutingEntries(hosts).all().keySet(), new Zones(hosts).namesWithRanges());
        return each -> !each.from().holdsBuckets() && !known.contains(each.from()) && !known.contains(each.to());
    }
}
