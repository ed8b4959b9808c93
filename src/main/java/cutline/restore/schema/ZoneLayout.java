package cutline.restore.schema;

import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Zone;
import cutline.past.Name;
import cutline.past.ShardAt;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Placer;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.plan.ShardBytes;
import cutline.restore.plan.ShardZones;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;

/** Where a backup's shards go among the target's shards and zones, and which zones the target's shards join for it. */
public record ZoneLayout(Hosts hosts) {
    /** Refuses if a zone's data fits no shard. */
    public Placement place(ClusterAt past, Request request) {
        if (!hosts.isSharded()) {
            String self = Fields.text(hosts.leading().run(Server.ADMIN, Server.command("hello")), "setName");
            return Placer.place(
                    ShardZones.of(past.shards(), List.of()), List.of(self), Map.of(self, Set.of()), Map::of, false);
        }
        SetMultimap<String, String> live = liveZones();
        // Single documents go through the router, to wherever their range is now.
        boolean zoned = request.ids().isEmpty()
                && (!live.isEmpty()
                        || past.shards().stream()
                                .anyMatch(shard -> !shard.zones().isEmpty()));
        Supplier<List<CollectionAt>> restored = () -> past.collections(
                (db, name) -> request.scope().place(new Name(db, name)).isPresent());
        List<String> usable = hosts.shards().stream()
                .filter(shard -> !shard.draining())
                .map(Shard::name)
                .toList();
        return Placer.place(
                ShardZones.of(past.shards(), zoned ? restored.get() : List.of()),
                hosts.shards().stream().map(Shard::name).toList(),
                Maps.toMap(usable, live::get),
                () -> request.ids().isEmpty() ? ShardBytes.of(past, restored.get()) : Map.of(),
                request.from() != null);
    }

    /**
     * The zones that each of the target's shards must join. A shard takes those of the shard whose place it takes, if
     * restored ranges use them, but never beside another zone unless it is given their data.
     */
    public SetMultimap<String, String> joins(DesiredState desired) {
        List<CollectionAt> sharded = desired.collections().stream()
                .filter(Planned::isSharded)
                .map(Planned::source)
                .toList();
        Set<String> used = sharded.stream()
                .flatMap(collection -> Stream.ofNullable(collection.sharding()))
                .flatMap(sharding -> sharding.zones().stream())
                .map(Zone::name)
                .collect(Collectors.toSet());
        SetMultimap<String, String> joins = TreeMultimap.create();
        if (used.isEmpty()) {
            return joins;
        }
        SetMultimap<String, String> live = liveZones();
        for (ShardZones source : ShardZones.of(desired.past().shards(), sharded)) {
            String target = desired.placement().targetOf(source.name());
            source.member().stream()
                    .filter(zone -> used.contains(zone) && !live.containsEntry(target, zone))
                    .filter(zone ->
                            source.held().contains(zone) || source.member().containsAll(live.get(target)))
                    .forEach(zone -> joins.put(target, zone));
        }
        return joins;
    }

    /**
     * The same for a comparison, in which every shard keeps its name. None if a restore would put any
     * elsewhere, as the zones of another layout cannot be held against the backup's.
     */
    public SetMultimap<String, String> joinsInPlace(ClusterAt past, Scope scope) {
        DesiredState desired = DesiredState.of(past, scope, Placement.unmoved(past), true);
        try {
            Placement placement = place(past, Request.toLoad(past.time(), null, scope, List.of()));
            return past.shards().stream()
                            .map(ShardAt::name)
                            .allMatch(shard -> placement.targetOf(shard).equals(shard))
                    ? joins(desired)
                    : TreeMultimap.create();
        } catch (Refused fitsNoShard) {
            return joins(desired);
        }
    }

    private SetMultimap<String, String> liveZones() {
        SetMultimap<String, String> zones = TreeMultimap.create();
        for (BsonDocument shard : hosts.config("shards", new BsonDocument())) {
            shard.getArray("tags", new BsonArray()).stream()
                    .map(zone -> zone.asString().getValue())
                    .filter(zone -> !Namespaces.isStaging(zone))
                    .forEach(zone -> zones.put(Fields.text(shard, "_id"), zone));
        }
        return zones;
    }
}
