package cutline.restore.schema;

import com.google.common.collect.Maps;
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
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Collections that the config group tracks and their database's primary shard lacks, as when that shard was rebuilt empty.
 * No router lists them, yet nothing can be renamed over them, and no drop that names a UUID finds them.
 */
public record LostCollections(Hosts hosts, Scope scope) {
    /** Makes each again, empty and with its UUID, so that a switch can replace it like any other. */
    public void recreate() {
        Map<Name, UUID> before = tracked();
        if (before.isEmpty()) {
            return;
        }
        Map<Name, UUID> listed = LiveCatalog.read(hosts, scope::touches).collections();
        Set<UUID> present =
                Set.copyOf(Maps.filterKeys(listed, name -> !name.inStaging()).values());
        // Read on both sides of the listing, so that one which a client creates or drops meanwhile is left alone.
        tracked().forEach((name, uuid) -> {
            if (uuid.equals(before.get(name)) && !listed.containsKey(name) && !present.contains(uuid)) {
                recreate(name, uuid);
            }
        });
    }

    private void recreate(Name name, UUID uuid) {
        if (name.holdsBuckets()) {
            throw new Refused("the config group has the time series " + name.visible()
                    + ", but its database's primary shard has lost it; drop it, and restore again");
        }
        // A create cannot go behind the fence, and a late one would push the restored collection off its name. Under a
        // staging name it is harmless, and the rename replaces nothing.
        Endpoint home = hosts.homeOf(name.db());
        Name staging = new Name(name.db(), Namespaces.STAGING_PREFIX + "lost." + uuid);
        BsonDocument create = Fields.of(
                "op", "c", "ns", name.db() + ".$cmd", "ui", uuid, "o", Fields.of("create", staging.collection()));
        home.change(Server.ADMIN, Fields.of("applyOps", List.of(create)));
        Rejected.unless(
                () -> home.change(
                        Server.ADMIN, Fields.of("renameCollection", staging, "to", name, "collectionUUID", uuid)),
                ErrorCodes.UUID_MISMATCH,
                ErrorCodes.NAMESPACE_NOT_FOUND);
    }

    private Map<Name, UUID> tracked() {
        return hosts.config("collections", new BsonDocument()).stream()
                .map(entry -> Map.entry(
                        Name.parse(Fields.text(entry, "_id")),
                        entry.getBinary("uuid").asUuid()))
                .filter(entry -> Namespaces.isUserDatabase(entry.getKey().db())
                        && entry.getKey().ordinary()
                        && scope.covers(entry.getKey()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
