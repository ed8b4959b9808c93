package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.kit.Standalone;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server holds definitions that {@code create} and {@code createIndexes} refuse, or that it lists in another form. */
class OddDefinitionsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String ENCRYPTION =
            "{wiredTiger: {configString: 'encryption=(keyid=,name=),block_compressor=zstd'}}";

    private static final String HOURLY =
            "{aggregate: 'places', cursor: {}, pipeline: [{$group: {_id: '$sensor', t: {$max: '$t'}}},"
                    + " {$out: {db: 'odd', coll: 'by %s', timeseries: {timeField: 't', metaField: '%1$s'}}}]}";

    /** A replica set drops the views before any collection. */
    @Test
    void theEarliestLastGoodTimeOfADroppedDatabaseHasItsViews() {
        Rewinding db = backedUp(ClusterSpec.DEFAULT_VERSION);
        db.insert("places", 1, "{_id: %d}"::formatted);
        db.run("{create: 'all', viewOn: 'places', pipeline: []}");
        Snapshot good = db.remember();
        db.run("{dropDatabase: 1}");
        db.remember();
        Cli cli = db.sandbox().cli();

        String time = cli.json(
                        "changes",
                        db.db(),
                        "--since",
                        ClusterTime.of(good.time()).toString())
                .getList("events", Document.class)
                .getFirst()
                .getString("lastGoodTime");
        cli.json("restore", "--yes", "--only", db.db(), "--time", time);

        assertThat(db.collection("all").countDocuments()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void whatOrdinaryCommandsMakeComesBackExactly(String version) {
        Rewinding db = backedUp(version);
        db.insert("places", 3, i -> "{_id: %d, at: [%d, 1], sensor: 's%d', t: {$date: %d}}".formatted(i, i, i, i));
        db.run(
                "{createIndexes: 'places', indexes: [{name: 'sphere', key: {at: '2dsphere'}, bits: 26, min: -180, max: 180},"
                        + " {name: 'flat', key: {at: '2d'}, bits: 20.5}, {name: 'plain', key: {t: 1}, min: 1, textIndexVersion: 3}]}");
        db.run(HOURLY.formatted("_id"));
        db.run("{create: 'ancient', idIndex: {v: 1, key: {_id: 1}, name: '_id_'}}");
        if (version.startsWith("8.3")) {
            db.run("{collMod: 'places', recordIdsReplicated: false}");
        }
        Snapshot good = db.remember();
        db.run("{dropDatabase: 1}");

        db.restoring().restore(good);

        db.restoring().assertHolds(good);
        assertThat(db.collection("by _id").countDocuments()).isEqualTo(3);
        assertThat(db.sandbox().cli().json("list").getList("restorable", Object.class))
                .as("the restore's own gap, and none from a collMod that was not understood")
                .hasSizeLessThanOrEqualTo(2);

        db.run(HOURLY.formatted("t"));
        Cli.Result refused = db.sandbox().cli().run("backup", "--json");
        assertThat(refused.json().getString("reason")).contains("odd.system.buckets.by t", "metaField");
    }

    @Test
    void whatOldServersLeftComesBackWithItsMeaning() {
        Rewinding old = backedUp("7.0.34");
        old.run("{create: 'kept', autoIndexId: true, storageEngine: %s, indexOptionDefaults: {storageEngine: %1$s}}"
                .formatted(ENCRYPTION));
        old.insert("kept", 3, i -> "{_id: %d, at: {$date: %d}}".formatted(i, System.currentTimeMillis() - 86_400_000));
        for (String check : List.of(
                "allowSettingMalformedCollectionValidators",
                "skipIndexCreateFieldNameValidation",
                "skipTTLIndexValidationOnCreateIndex",
                "skipTTLIndexInvalidExpireAfterSecondsValidationForCreateIndex")) {
            old.sandbox()
                    .cluster()
                    .config()
                    .primary()
                    .client()
                    .getDatabase("admin")
                    .runCommand(BsonDocument.parse("{configureFailPoint: '%s', mode: 'alwaysOn'}".formatted(check)));
        }
        old.run(("{createIndexes: 'kept', indexes: [{name: 'safe', key: {a: 1}, safe: null, sparse: true},"
                        + " {name: 'encrypted', key: {b: 1}, storageEngine: %s},"
                        + " {name: 'compound', key: {at: 1, b: 1}, expireAfterSeconds: 5},"
                        + " {name: 'never', key: {at: 1}, expireAfterSeconds: NaN}]}")
                .formatted(ENCRYPTION));
        old.run("{create: 'dollar', timeseries: {timeField: 't', metaField: '$m'}, expireAfterSeconds: 1000000}");
        old.insert("dollar", 2, i -> "{t: {$date: %d}, v: 1}".formatted(System.currentTimeMillis() + i));
        Snapshot good = old.remember();

        old.run("{dropIndexes: 'kept', index: '*'}");
        old.start(good).await().succeeded();
        assertMeaningIsIntact(old);

        Rewinding fresh =
                new Rewinding(LAB.sandbox(ClusterSpec.replicaSet().members(1).version("8.3.7")), "odd");
        fresh.sandbox().init();
        fresh.restoring().restore(good, old.restoring().asSource());
        assertMeaningIsIntact(fresh);

        old.run("{create: 'sound', validator: {$expr: {$divide: [1, 0]}}}");
        old.run("{collMod: 'kept', validator: {a: {$regex: '(?P<x'}}}");
        assertThat(old.sandbox().cli().json("backup").getString("reason"))
                .contains("the validator of odd.kept")
                .doesNotContain("odd.sound");
    }

    @Test
    void aShardedSeriesThatAnUpgradeHasOutlawedIsRefusedByName() {
        Rewinding db = Rewinding.in(
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(1).members(1))), "odd");
        db.run("{create: 'dollar', timeseries: {timeField: 't', metaField: '$m'}}");
        db.admin("{shardCollection: 'odd.dollar', key: {t: 1}}");
        db.sandbox().cli().json("backup");

        db.sandbox().cluster().nodes().forEach(node -> node.upgrade("8.3.7"));

        assertThat(db.sandbox().cli().run("backup", "--json").json().getString("reason"))
                .contains("cannot back up odd.system.buckets.dollar");
    }

    @Test
    void changesToWhatWasMadeStandaloneStopNoOtherCollection() {
        Rewinding db = backedUp(ClusterSpec.DEFAULT_VERSION);
        Rewinding other = new Rewinding(db.sandbox(), "other");
        db.insert("indexed", 2, i -> "{_id: %d, a: 1}".formatted(i));
        other.insert("orders", 2, i -> "{_id: %d}".formatted(i));
        standalone(
                db.sandbox().cluster(),
                "{createIndexes: 'indexed', indexes: [{name: 'rolling', key: {a: 1}}]}",
                "{create: 'unlogged'}");
        db.run("{collMod: 'indexed', index: {name: 'rolling', hidden: true}}");
        db.run("{createIndexes: 'unlogged', indexes: [{name: 'a', key: {a: 1}}]}");
        Snapshot good = other.remember();
        other.run("{drop: 'orders'}");

        other.restoring().restore(good, "--only", "other");

        other.restoring().assertHolds(good);
        assertThat(db.sandbox()
                        .cli()
                        .run(
                                "get",
                                "odd.indexed",
                                "--id",
                                "1",
                                "--time",
                                ClusterTime.of(good.time()).toString())
                        .status())
                .isZero();
    }

    @Test
    void aRewindTakesBackARollingIndexBuildThatTheStoreHasNotHeardOf() {
        Rewinding db = backedUp(ClusterSpec.DEFAULT_VERSION);
        db.insert("indexed", 2, i -> "{_id: %d, a: %d}".formatted(i, i));
        db.run("{createIndexes: 'indexed', indexes: [{name: 'old', key: {a: 1}, unique: true}]}");
        Snapshot good = db.remember();
        standalone(
                db.sandbox().cluster(),
                "{createIndexes: 'indexed', indexes: [{name: 'rolling', key: {b: 1}}]}",
                "{dropIndexes: 'indexed', index: 'old'}");
        db.remember();

        db.rewindTo(good);
    }

    /** Runs commands on a member's files while it is out of its replica set. */
    private static void standalone(LocalCluster cluster, String... commands) {
        Node member = cluster.config().primary();
        Standalone.change(
                member, client -> Stream.of(commands).forEach(command -> Menagerie.run(client, "odd", command)));
        Await.until(
                member + " to be primary again",
                () -> member.isPrimary()
                        && cluster.admin(new Document("listDatabases", 1)).containsKey("databases"));
    }

    private static void assertMeaningIsIntact(Rewinding db) {
        Map<String, BsonDocument> indexes =
                db.collection("kept").listIndexes(BsonDocument.class).into(new ArrayList<>()).stream()
                        .collect(Collectors.toMap(spec -> spec.getString("name").getValue(), spec -> spec));
        assertThat(indexes).containsOnlyKeys("_id_", "safe", "encrypted", "compound", "never");
        assertThat(indexes.get("safe").getBoolean("sparse").getValue()).isTrue();
        assertThat(indexes.get("encrypted").toJson()).contains("block_compressor=zstd");
        assertThat(indexes.get("never").getNumber("expireAfterSeconds").longValue())
                .isEqualTo(Integer.MAX_VALUE);
        assertThat(db.collection("kept").countDocuments()).isEqualTo(3);
        assertThat(db.collection("dollar").countDocuments()).isEqualTo(2);
    }

    private static Rewinding backedUp(String version) {
        Sandbox sandbox =
                LAB.sandbox(ClusterSpec.replicaSet().members(1).version(version).testCommands());
        return Rewinding.in(Rewinding.backedUp(sandbox), "odd");
    }
}
