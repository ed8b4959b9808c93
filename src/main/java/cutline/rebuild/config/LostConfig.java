package cutline.rebuild.config;

import cutline.archive.Archive;
import cutline.archive.DirtySpan;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.LogPosition;
import cutline.base.Refused;
import cutline.control.RowCopies;
import cutline.fold.CatalogEntry;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.oplog.Namespaces;
import cutline.owner.CopyFence;
import cutline.owner.SigningKeys;
import cutline.owner.StoreOwner;
import cutline.owner.StoredSettings;
import cutline.past.GroupAt;
import cutline.past.StoredGroups;
import cutline.rebuild.HealthyGroups;
import cutline.rebuild.LogEnd;
import cutline.rebuild.LostShard;
import cutline.rebuild.Rebuilds;
import cutline.store.StoreAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * All that the store has of the config group, as of the last entry of its log.
 *
 * @param members those that the store has recorded, hidden ones included
 * @param tables each with its documents, but for those that {@code routing} has
 * @param owed what restores have yet to give back: TTL rules and indexes
 * @param settings null if the store has no note of them
 */
record LostConfig(
        Group group,
        LogPosition last,
        List<String> members,
        Map<CatalogEntry, List<BsonDocument>> tables,
        RoutingTables routing,
        List<BsonDocument> signingKeys,
        List<RowCopies.Copy> owed,
        StoredSettings.@Nullable Noted settings) {

    static LostConfig in(Archive archive) {
        LedgerState ledger = archive.contents();
        Group group = ledger.leadingGroup()
                .filter(leading -> leading.role() == Group.Role.CONFIG)
                .orElseThrow(() -> new Refused("the store holds no backup of a sharded cluster"));
        StoreOwner owner = StoreOwner.of(archive).orElseThrow();
        requireAgentsStore(archive, owner);
        for (DirtySpan span : ledger.dirty()) {
            if (span.isOpen()) {
                throw Rebuilds.beyondRebuild("restore " + span.operation() + " was changing the cluster");
            }
        }

        StoredGroups stored = new StoredGroups(archive);
        GroupView view = stored.view(group.shard());
        LostShard.requireSoundHistory(archive, view);
        LogPosition last = LogEnd.positionOf(view);
        GroupAt config = stored.atLastEntry(view);
        Map<CatalogEntry, List<BsonDocument>> tables = new LinkedHashMap<>();
        RoutingTables routing = RoutingTables.in(config);
        for (CatalogEntry entry : config.catalog()) {
            if (!Namespaces.isUserDatabase(entry.db())) {
                tables.put(
                        entry,
                        RoutingTables.includes(entry) ? List.of() : StoredGroups.table(config, entry.namespace()));
            }
        }
        LostConfig lost = new LostConfig(
                group,
                last,
                owner.hosts(),
                tables,
                routing,
                new SigningKeys(archive).read(),
                RowCopies.allIn(archive.store()).stream()
                        .flatMap(copies -> copies.open().stream())
                        .toList(),
                new StoredSettings(archive).read().orElse(null));
        if (lost.shards().stream().anyMatch(shard -> shard.name().equals(Group.CONFIG_SHARD))
                || config.catalog().stream().anyMatch(entry -> Namespaces.isUserCollection(entry.db(), entry.name()))) {
            throw Rebuilds.beyondRebuild("the config group held data too, as a config shard");
        }
        for (BsonDocument command : lost.table(Namespaces.DDL_COORDINATORS)) {
            throw Rebuilds.beyondRebuild(
                    "the config group was in the middle of " + HealthyGroups.describeCommand(command));
        }
        return lost;
    }

    boolean hasMovedOnIn(Archive archive) {
        return !last.equals(archive.log(group.id()).tail().state().position());
    }

    List<Shard> shards() {
        return table(Server.CONFIG + ".shards").stream().map(Shard::of).toList();
    }

    List<BsonDocument> table(String namespace) {
        return tables.entrySet().stream()
                .filter(each -> each.getKey().namespace().equals(namespace))
                .flatMap(each -> each.getValue().stream())
                .toList();
    }

    /** The agents are to go on in it. */
    private static void requireAgentsStore(Archive archive, StoreOwner owner) {
        StoreAddress later = owner.movedTo();
        if (later != null) {
            throw new Refused("the cluster has left this store for " + later.describe() + "; give --from that one");
        }
        if (new CopyFence(archive.store()).isCopy()) {
            throw new Refused("this store is a copy; give --from the one that the agents write to");
        }
    }
}
