package cutline.restore.schema;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Scope;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;

/**
 * Collections that the config group tracks and a shard lacks, as when that shard was rebuilt empty. If it is their database's primary
 * shard, no router lists them, yet nothing can be renamed over them, and no drop that names a UUID finds them. On any shard, a
 * client's insert would make a {@link ShardCatalogs.Stray} in their place.
 */
public record LostCollections(Hosts hosts, Scope scope) {
    private static final BsonDocument OWNERS = BsonDocument.parse("""
            {aggregate: 'chunks', cursor: {}, pipeline: [{$group: {_id: '$uuid', shards: {$addToSet: '$shard'}}}]}""");

    /** Makes each again, empty and with its UUID, so that a switch can replace it like any other. */
    public void recreate() {
        Map<Name, UUID> before = ShardCatalogs.tracked(hosts, scope);
        if (before.isEmpty()) {
            return;
        }
        SetMultimap<UUID, String> owners = owners();
        Map<String, String> homes = ShardCatalogs.homes(hosts);
        // The config group is read on both sides of the listing, so that one which a client creates or drops is left
        // alone.
        ShardCatalogs now = ShardCatalogs.read(hosts, scope);
        now.byShard().forEach((shard, listed) -> {
            Set<UUID> present = Set.copyOf(
                    Maps.filterKeys(listed, name -> !name.inStaging()).values());
            now.tracked().forEach((name, uuid) -> {
                boolean belongs = (shard.equals(homes.get(name.db()))
                                && shard.equals(now.homes().get(name.db())))
                        || (owners.containsEntry(uuid, shard) && !name.holdsBuckets());
                if (belongs && uuid.equals(before.get(name)) && !listed.containsKey(name) && !present.contains(uuid)) {
                    recreate(hosts.shard(shard), name, uuid);
                }
            });
        });
    }

    private SetMultimap<UUID, String> owners() {
        SetMultimap<UUID, String> owners = HashMultimap.create();
        for (BsonDocument collection : hosts.leading().all(Server.CONFIG, OWNERS)) {
            collection
                    .getArray("shards")
                    .forEach(shard -> owners.put(
                            collection.getBinary("_id").asUuid(),
                            shard.asString().getValue()));
        }
        return owners;
    }

    private void recreate(Endpoint shard, Name name, UUID uuid) {
        if (name.holdsBuckets()) {
            throw new Refused("the config group has the time series " + name.visible()
                    + ", but its database's primary shard has lost it; drop it, and restore again");
        }
        // A create cannot go behind the fence, and a late one would push the restored collection off its name. Under a
        // staging name it is harmless, and the rename replaces nothing.
        Name staging = new Name(name.db(), Namespaces.STAGING_PREFIX + "lost." + uuid);
        BsonDocument create = Fields.of(
                "op", "c", "ns", name.db() + ".$cmd", "ui", uuid, "o", Fields.of("create", staging.collection()));
        shard.change(Server.ADMIN, Fields.of("applyOps", List.of(create)));
        Rejected.unless(
                () -> shard.change(
                        Server.ADMIN, Fields.of("renameCollection", staging, "to", name, "collectionUUID", uuid)),
                ErrorCodes.UUID_MISMATCH,
                ErrorCodes.NAMESPACE_NOT_FOUND);
    }
}
