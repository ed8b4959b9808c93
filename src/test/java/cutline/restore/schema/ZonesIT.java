package cutline.restore.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultimap;
import com.mongodb.ConnectionString;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.past.CollectionAt.Zone;
import cutline.past.Name;
import cutline.restore.audit.PlacementChanges;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Scope;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.Document;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Editing {@code config.shards} is no documented way to make a zone, so each version must show that it is one. */
class ZonesIT {
    private static final String OURS = Name.stagingPrefix("ours");
    private static final String THEIRS = Name.stagingPrefix("theirs");

    @RegisterExtension
    static final Lab LAB = new Lab();

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void stagingZonesPlaceRangesAndLeaveOtherZonesBehind(String version) {
        LocalCluster local = LAB.cluster(ClusterSpec.sharded(2).members(1).version(version));
        try (Cluster cluster = Cluster.connect(new ConnectionString(local.uri()))) {
            Hosts hosts = new Hosts(cluster, List.copyOf(cluster.connector().hosts()), () -> {});
            Zones zones = new Zones(hosts);
            Name name = new Name("shop", OURS + "orders");
            BsonDocument middle = Fields.of("k", 0);
            hosts.router().change("admin", Fields.of("enableSharding", "shop", "primaryShard", "shard0"));
            hosts.router().run("admin", Fields.of("addShardToZone", "shard0", "zone", "north"));

            zones.addShards(ImmutableMultimap.of("shard0", OURS + 0, "shard1", OURS + 1, "shard1", THEIRS + 1));
            zones.addShards(ImmutableMultimap.of("shard0", "north"));
            zones.set(
                    name,
                    List.of(
                            new Zone(Fields.of("k", new BsonMinKey()), middle, OURS + 1),
                            new Zone(middle, Fields.of("k", new BsonMaxKey()), OURS + 0)));
            hosts.router().change("admin", Fields.of("shardCollection", name, "key", Fields.of("k", 1)));
            assertThat(owners(hosts, "max", middle)).containsExactly("shard1");
            assertThat(owners(hosts, "min", middle)).containsExactly("shard0");

            zones.removeStaging(zone -> zone.collection().startsWith(OURS));
            assertThat(hosts.config("tags", new BsonDocument())).isEmpty();
            assertThat(zonesOf(hosts, "shard0")).containsExactly("north");
            assertThat(zonesOf(hosts, "shard1")).containsExactly(THEIRS + 1);
        }
    }

    /** As for a rename, the ranges are removed and then put back. */
    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void aClientsRemovalBesideTheRestoresOwnIsNoticed(String version) {
        LocalCluster local = LAB.cluster(ClusterSpec.sharded(1).members(1).version(version));
        try (Cluster cluster = Cluster.connect(new ConnectionString(local.uri()))) {
            Hosts hosts = new Hosts(cluster, List.copyOf(cluster.connector().hosts()), () -> {});
            String range = "{updateZoneKeyRange: '%s', min: {k: 0}, max: {k: 1}, zone: %s}";
            Runnable removal = () -> local.admin(Document.parse(range.formatted("shop.orders", "null")));
            Runnable elsewhere = () -> local.admin(Document.parse(range.formatted("other.orders", "'north'")));
            Runnable byHand = () -> hosts.leading()
                    .configure(
                            "config",
                            BsonDocument.parse("{delete: 'tags', deletes: [{q: {ns: 'shop.orders'}, limit: 0}]}"));
            Runnable nothing = () -> {};
            local.admin(Document.parse("{addShardToZone: 'shard0', zone: 'north'}"));
            local.admin(Document.parse(range.formatted("shop.orders", "'north'")));

            assertThat(undoneAround(hosts, nothing, nothing)).isEmpty();
            assertThat(undoneAround(hosts, nothing, elsewhere)).isEmpty();
            assertThat(undoneAround(hosts, removal, nothing)).isPresent();
            assertThat(undoneAround(hosts, byHand, nothing)).isPresent();
            assertThat(undoneAround(hosts, nothing, removal)).isPresent();
        }
    }

    private static Optional<String> undoneAround(Hosts hosts, Runnable onceNoted, Runnable onceRemoved) {
        Name orders = new Name("shop", "orders");
        Zones zones = new Zones(hosts);
        ClusterTime since = hosts.leadingPrimary().awaitMajority();
        zones.clear(orders, () -> {
            zones.noteLeaving(orders);
            onceNoted.run();
            return true;
        });
        onceRemoved.run();
        zones.set(orders, List.of(new Zone(Fields.of("k", 0), Fields.of("k", 1), "north")));
        return new PlacementChanges(hosts, new Scope(List.of("shop"), null)).firstUndone(since);
    }

    private static List<String> owners(Hosts hosts, String bound, BsonDocument key) {
        return hosts.config("chunks", Fields.of(bound, key)).stream()
                .map(chunk -> Fields.text(chunk, "shard"))
                .toList();
    }

    private static List<String> zonesOf(Hosts hosts, String shard) {
        return hosts.config("shards", Fields.of("_id", shard)).getFirst().getArray("tags").stream()
                .map(zone -> zone.asString().getValue())
                .toList();
    }
}
