package cutline.restore.route;

import com.google.common.collect.Maps;
import cutline.base.Parallel;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.RoutingEntries;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Staging that a shard has and the config group does not list. A router shows it only on its database's primary shard. {@link
 * ShardedRenames} leave their bars so, and a shard's part of a rename that it refused until another replaced it.
 */
record UnlistedStaging(Hosts hosts) {
    /** {@code unwanted} is asked after the listing. No rename of those that pass it may still be undecided. */
    void drop(Predicate<Name> unwanted) {
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), shard -> {
            Map<Name, UUID> staged = Map.copyOf(Maps.filterKeys(
                    LiveCatalog.read(shard, _ -> true).collections(),
                    name -> name.inStaging() && !name.holdsBuckets()));
            if (staged.isEmpty()) {
                return;
            }
            Set<Name> needed = new RoutingEntries(hosts).namesInUse();
            LocalRenames local = new LocalRenames(hosts, shard);
            Parallel.forEach(Hosts.SIDE_BY_SIDE, staged.entrySet(), each -> {
                if (!needed.contains(each.getKey()) && unwanted.test(each.getKey())) {
                    local.drop(each.getKey(), each.getValue());
                }
            });
            shard.awaitMajority();
        });
    }
}
