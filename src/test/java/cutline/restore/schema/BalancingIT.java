package cutline.restore.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.mongo.Rejected;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonMinKey;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Editing {@code config.collections} is no documented way to stop migrations, so each version must show that it is one. */
class BalancingIT {
    private static final int CONFLICTING_OPERATION = 117;
    private static final int NOT_SHARDED = 118;

    @RegisterExtension
    static final Lab LAB = new Lab();

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void aPinnedCollectionStaysUntilItsOwnSettingsAreRestored(String version) {
        LocalCluster local = LAB.cluster(ClusterSpec.sharded(2).members(1).version(version));
        try (Cluster cluster = Cluster.connect(new ConnectionString(local.uri()))) {
            Hosts hosts = new Hosts(cluster, List.copyOf(cluster.connector().hosts()), () -> {});
            Balancing balancing = new Balancing(hosts);
            Name name = new Name("shop", "orders");
            hosts.router().change("admin", Fields.of("enableSharding", "shop", "primaryShard", "shard0"));
            hosts.router().change("admin", Fields.of("shardCollection", name, "key", Fields.of("k", 1)));

            balancing.pin(name);
            balancing.restore(Map.of(name, UUID.randomUUID()), Map.of(name, new BsonDocument()));
            assertThatThrownBy(() -> move(hosts, name))
                    .isInstanceOfSatisfying(
                            MongoException.class, e -> assertThat(e.getCode()).isEqualTo(CONFLICTING_OPERATION));
            assertThat(owner(hosts, name)).isEqualTo("shard0");

            balancing.restore(Map.of(name, uuid(hosts, name)), Map.of(name, new BsonDocument()));
            move(hosts, name);
            assertThat(owner(hosts, name)).isEqualTo("shard1");
        }
    }

    /** That is why a restore does not bring the ban back. */
    @ParameterizedTest
    @ValueSource(strings = {"8.0.23", "8.3.7"})
    void aBanOnAnUnshardedCollectionForbidsNothing(String version) {
        LocalCluster local = LAB.cluster(ClusterSpec.sharded(2)
                .members(1)
                .version(version)
                .mongodArguments(
                        "--setParameter=reshardingMinimumOperationDurationMillis=0",
                        "--setParameter=reshardingDelayBeforeRemainingOperationTimeQueryMillis=0"));
        try (Cluster cluster = Cluster.connect(new ConnectionString(local.applicationUri()))) {
            Hosts hosts = new Hosts(cluster, List.copyOf(cluster.connector().hosts()), () -> {});
            Balancing balancing = new Balancing(hosts);
            Name name = new Name("shop", "orders");
            BsonDocument shard = Fields.of("shardCollection", name, "key", Fields.of("k", 1));
            hosts.router().run("admin", Fields.of("enableSharding", "shop", "primaryShard", "shard0"));
            hosts.router().run("admin", shard);
            hosts.router().run("admin", Fields.of("setAllowMigrations", name, "allowMigrations", false));
            hosts.router().run("admin", Fields.of("unshardCollection", name, "toShard", "shard1"));
            assertThat(balancing.isPinned(name)).isTrue();

            hosts.router().run("admin", Fields.of("moveCollection", name, "toShard", "shard0"));
            assertThat(owner(hosts, name)).isEqualTo("shard0");

            BsonDocument reshard = Fields.of("reshardCollection", name, "key", Fields.of("other", 1));
            assertThatThrownBy(() -> hosts.router().run("admin", reshard))
                    .isInstanceOfSatisfying(
                            Rejected.class, e -> assertThat(e.code()).isEqualTo(NOT_SHARDED));
            assertThat(balancing.isPinned(name)).isTrue();

            hosts.router().run("admin", shard);
            assertThat(balancing.isPinned(name)).isFalse();
            move(hosts, name);
            assertThat(owner(hosts, name)).isEqualTo("shard1");
        }
    }

    private static void move(Hosts hosts, Name name) {
        hosts.router()
                .send(
                        "admin",
                        Fields.of("moveRange", name, "min", Fields.of("k", new BsonMinKey()), "toShard", "shard1"));
    }

    private static String owner(Hosts hosts, Name name) {
        return Fields.text(
                hosts.config("chunks", Fields.of("uuid", uuid(hosts, name))).getFirst(), "shard");
    }

    private static UUID uuid(Hosts hosts, Name name) {
        return hosts.config("collections", Fields.of("_id", name))
                .getFirst()
                .getBinary("uuid")
                .asUuid();
    }
}
