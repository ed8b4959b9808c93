package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where unsharded collections go, and whether there is room for them. */
class PlacementIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void anEmptyDatabaseGoesBackToItsShardAndOneInUseStays(String version) {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1).version(version));
        Restoring cluster = new Restoring(sandbox);
        List<String> databases = List.of("empty", "used");
        for (String db : databases) {
            Menagerie.run(cluster.client(), "admin", "{enableSharding: '%s', primaryShard: 'shard1'}".formatted(db));
            Menagerie.insert(cluster.client(), db, "orders", 20, _ -> "{}");
        }
        sandbox.cli()
                .run(
                        "init",
                        "--store",
                        sandbox.store().url(),
                        "--endpoint",
                        sandbox.store().endpoint(),
                        "--schedule",
                        "off")
                .succeeded();
        sandbox.cli().json("backup");
        Snapshot good = cluster.remember();
        for (String db : databases) {
            cluster.client().getDatabase(db).drop();
            Menagerie.run(cluster.client(), "admin", "{enableSharding: '%s', primaryShard: 'shard0'}".formatted(db));
            cluster.client().getDatabase(db).createCollection("orders");
        }
        Menagerie.insert(cluster.client(), "used", "orders", 1, _ -> "{}");

        Document effects = sandbox.cli()
                .json(Rewinding.restore(good, "--method", "load", "--dry-run"))
                .get("effects", Document.class);

        assertThat(effects.getList("databases moved first", String.class))
                .containsExactly("empty from shard0 to shard1");
        assertThat(effects.getList("data placed", String.class)).containsExactly("used.orders of shard1 on shard0");
        cluster.attempt(good).succeeded();
        cluster.assertHolds(good);
        assertThat(cluster.config("databases"))
                .map(row -> row.getString("_id").getValue() + " on "
                        + row.getString("primary").getValue())
                .contains("empty on shard1", "used on shard0");
        refusesALoadWithoutRoom(sandbox, good);
    }

    private static void refusesALoadWithoutRoom(Sandbox sandbox, Snapshot good) {
        Child agent = sandbox.agent(sandbox.cluster().shard(1).primary());
        agent.pause();
        try {
            Menagerie.run(sandbox.cluster().config().primary().client(), "admin", """
                    {update: 'cutline.state', updates: [{q: {_id: /^agent/, 'value.group.shard': 'shard1'},
                        u: {$set: {'value.abilities.disk.freeBytes': {$numberLong: '1'}}}}]}""");

            Cli.Result refused = sandbox.cli().run(Rewinding.restore(good, "--method", "load", "--dry-run"));

            assertThat(refused.status()).as(refused.toString()).isEqualTo(3);
            assertThat(refused.err()).contains("a load is not possible: it needs about");
        } finally {
            agent.resume();
        }
    }
}
