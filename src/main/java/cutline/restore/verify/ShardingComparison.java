package cutline.restore.verify;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import cutline.bson.Fields;
import cutline.fold.Definitions;
import cutline.past.CollectionAt;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.schema.Balancing;
import cutline.restore.schema.ZoneLayout;
import cutline.restore.schema.Zones;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bson.BsonDocument;

/** Compares all that a restore sets in the config group for a collection: its shard key, its balancing and its zones. */
final class ShardingComparison {
    private static final BsonDocument UNSHARDED = Fields.of("key", Fields.of());

    private final boolean isSharded;
    private final Map<String, BsonDocument> entries = new HashMap<>();
    private final SetMultimap<String, CollectionAt.Zone> zones = HashMultimap.create();
    private final SetMultimap<String, String> shardsLackingFromZones = TreeMultimap.create();

    ShardingComparison(Hosts hosts, DesiredState desired) {
        this.isSharded = hosts.isSharded();
        if (isSharded) {
            hosts.config("collections", Fields.of("unsplittable", Fields.of("$ne", true)))
                    .forEach(sharded -> entries.put(Fields.text(sharded, "_id"), sharded));
            hosts.config("tags", new BsonDocument()).forEach(tag -> zones.put(Fields.text(tag, "ns"), Zones.zone(tag)));
            Multimaps.invertFrom(
                    new ZoneLayout(hosts).joinsInPlace(desired.past(), desired.scope()), shardsLackingFromZones);
        }
    }

    /** Each is a clause. A replica set has none of this to compare. */
    List<String> differences(CollectionAt stored) {
        CollectionAt.Sharding sharding = isSharded ? stored.sharding() : null;
        BsonDocument live = entries.getOrDefault(stored.namespace(), UNSHARDED);
        if (!Definitions.sameValue(
                (sharding == null ? UNSHARDED : sharding.config()).getDocument("key"), live.getDocument("key"))) {
            return List.of("its shard key differs");
        }
        return sharding == null ? List.of() : differences(sharding, live, zones.get(stored.namespace()));
    }

    private List<String> differences(
            CollectionAt.Sharding stored, BsonDocument live, Set<CollectionAt.Zone> liveZones) {
        List<String> found = new ArrayList<>();
        if (stored.unique() != Fields.flag(live, "unique", false)) {
            found.add("its shard key is " + (stored.unique() ? "not unique" : "unique"));
        }
        Balancing.differences(stored.config(), live)
                .forEach(setting -> found.add("its setting " + setting + " differs"));
        if (!Set.copyOf(stored.zones()).equals(liveZones)) {
            found.add("its zone ranges differ");
        }
        stored.zones().stream()
                .map(CollectionAt.Zone::name)
                .distinct()
                .forEach(zone -> shardsLackingFromZones
                        .get(zone)
                        .forEach(shard -> found.add("its zone " + zone + " lacks shard " + shard)));
        return found;
    }
}
