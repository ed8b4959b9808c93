package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Definitions that the server takes only in a certain order, or under a certain name. Each test has its own database. */
class DefinitionOrderIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Restoring cluster;

    @BeforeAll
    static void start() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(1).members(1));
        sandbox.init();
        sandbox.cli().json("backup");
        cluster = new Restoring(sandbox);
    }

    @Test
    void aTimeSeriesUnderAViewGetsItsCollationBack() {
        run("fleet", "{create: 'readings', timeseries: {timeField: 'at'}}");
        run("fleet", "{create: 'fast', viewOn: 'readings', pipeline: []}");
        Snapshot good = cluster.remember();
        run("fleet", "{drop: 'fast'}");
        run("fleet", "{drop: 'readings'}");
        run("fleet", "{create: 'readings', timeseries: {timeField: 'at'}, collation: {locale: 'fr'}}");
        run("fleet", "{create: 'fast', viewOn: 'readings', pipeline: [], collation: {locale: 'fr'}}");

        rewind(good, "fleet");

        assertThat(run("fleet", "{find: 'fast'}").toJson()).contains("firstBatch");
    }

    @Test
    void aTimeSeriesIndexesAreHiddenAndShownInPlace() {
        run("plant", "{create: 'readings', timeseries: {timeField: 'at'}}");
        run(
                "plant",
                "{createIndexes: 'readings', indexes: [{key: {a: 1}, name: 'a'}, {key: {b: 1}, name: 'b', hidden: true}]}");
        Snapshot good = cluster.remember();
        run("plant", "{collMod: 'readings', index: {name: 'a', hidden: true}}");
        run("plant", "{collMod: 'readings', index: {name: 'b', hidden: false}}");

        assertThat(rewind(good, "plant")).doesNotContain("loaded");
    }

    @Test
    void theShardKeysIndexIsHiddenOnlyOnceAnotherServesIt() {
        run("admin", "{shardCollection: 'shop.orders', key: {tenant: 1}}");
        run("shop", "{createIndexes: 'orders', indexes: [{key: {tenant: 1, when: 1}, name: 'both'}]}");
        run("shop", "{collMod: 'orders', index: {name: 'tenant_1', hidden: true}}");
        Snapshot good = cluster.remember();
        run("shop", "{collMod: 'orders', index: {name: 'tenant_1', hidden: false}}");
        run("shop", "{createIndexes: 'orders', indexes: [{key: {tenant: 1, other: 1}, name: 'other'}]}");
        run("shop", "{dropIndexes: 'orders', index: 'both'}");

        assertThat(rewind(good, "shop")).doesNotContain("loaded");
    }

    @Test
    void theOnlyIndexOfAShardKeyIsExchanged() {
        run("admin", "{shardCollection: 'depot.orders', key: {tenant: 1}}");
        Snapshot good = cluster.remember();
        run("depot", "{createIndexes: 'orders', indexes: [{key: {tenant: 1, other: 1}, name: 'other'}]}");
        run("depot", "{dropIndexes: 'orders', index: 'tenant_1'}");

        assertThat(rewind(good, "depot")).doesNotContain("loaded");
    }

    @Test
    void storedScriptsKeepTheirOptionsIndexesAndOrder() {
        run("js_empty", "{create: 'system.js'}");
        run("js_capped", "{create: 'system.js', capped: true, size: 4096}");
        run("js_capped", "{insert: 'system.js', documents: [{_id: 'z', value: 1}, {_id: 'a', value: 2}]}");
        run("js_capped", "{createIndexes: 'system.js', indexes: [{key: {value: 1}, name: 'value'}]}");
        Snapshot good = cluster.remember();
        List<BsonDocument> before = scripts();
        run("js_empty", "{drop: 'system.js'}");
        run("js_capped", "{drop: 'system.js'}");
        run("js_capped", "{insert: 'system.js', documents: [{_id: 'a', value: 2}]}");

        cluster.restore(good, "--only", "js_empty", "--only", "js_capped");

        assertThat(scripts()).isEqualTo(before);
    }

    private static List<BsonDocument> scripts() {
        return List.of("js_empty", "js_capped").stream()
                .flatMap(db ->
                        List.of("{listCollections: 1}", "{listIndexes: 'system.js'}", "{find: 'system.js'}").stream()
                                .flatMap(command ->
                                        run(db, command).getDocument("cursor").getArray("firstBatch").stream()))
                .map(row -> row.asDocument().append("info", new BsonDocument()))
                .toList();
    }

    private static String rewind(Snapshot to, String db) {
        String time = ClusterTime.of(to.time()).toString();
        String remarks = cluster.sandbox()
                .cli()
                .json("restore", "--yes", "--method", "rewind", "--only", db, "--time", time)
                .getString("reason");
        assertThat(to.only(name -> name.startsWith(db + "."))
                        .differencesTo(cluster.judge().now().only(name -> name.startsWith(db + "."))))
                .isEmpty();
        return remarks;
    }

    private static BsonDocument run(String db, String command) {
        return Menagerie.run(cluster.client(), db, command);
    }
}
