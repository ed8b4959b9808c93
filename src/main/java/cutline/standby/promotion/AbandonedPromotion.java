package cutline.standby.promotion;

import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.past.CatalogSummary;
import cutline.past.DatabaseAt;
import cutline.past.Name;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.schema.Views;
import cutline.standby.mirror.MirrorCopy;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * Removes what a promotion had named and routed when it was abandoned. No router may know of those collections, so the operator
 * could not drop them, and a restore would find their names taken. It can be repeated.
 *
 * @param namedAt the time that {@link RoutingTable} puts in its rows
 */
public record AbandonedPromotion(Hosts hosts, CatalogSummary catalog, ClusterTime namedAt) {
    public void remove() {
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), this::dropCollections);
        BsonDocument ours = Fields.of("timestamp", namedAt.bson(), "uuid", Fields.of("$exists", true));
        Parallel.forEach(Hosts.SIDE_BY_SIDE, hosts.config(RoutingTable.PLACEMENTS, ours), this::unlist);
        delete(RoutingTable.CHUNKS, Fields.of("uuid", Fields.of("$in", uuids())));
        // Last, as a successor goes by them.
        delete(RoutingTable.PLACEMENTS, ours);
    }

    private void dropCollections(Endpoint shard) {
        Set<UUID> named = Set.copyOf(uuids());
        Set<String> databases = Set.copyOf(Lists.transform(catalog.databases(), DatabaseAt::name));
        Collection<MirrorCopy> held = MirrorCopy.list(shard).values();
        // The server keeps a database's views while it has a time series, so these come second.
        Stream<MirrorCopy> tables = held.stream()
                .filter(copy -> databases.contains(copy.name().db())
                        && Set.of(Views.TABLE, DesiredState.SCRIPTS)
                                .contains(copy.name().collection()));
        hosts.fence()
                .command(
                        shard,
                        Stream.concat(held.stream().filter(copy -> named.contains(copy.uuid())), tables)
                                .map(MirrorCopy::removal)
                                .toList());
    }

    /** A shard that has taken up the ranges would otherwise go on taking the name for sharded. */
    private void unlist(BsonDocument placement) {
        String name = Fields.text(placement, "nss");
        delete("tags", Fields.of("ns", name));
        delete(RoutingTable.COLLECTIONS, Fields.of("_id", name, "uuid", placement.getBinary("uuid")));
        hosts.dataGroups().forEach(shard -> shard.run(Server.ADMIN, Fields.of("_flushRoutingTableCacheUpdates", name)));
    }

    private void delete(String table, BsonDocument filter) {
        hosts.fence()
                .write(
                        hosts.leadingPrimary(),
                        Lists.transform(
                                hosts.config(table, filter),
                                row -> FencedEdit.delete(new Name(Server.CONFIG, table), row)));
    }

    private List<UUID> uuids() {
        return Lists.transform(catalog.collections(), entry -> entry.first().uuid());
    }
}
