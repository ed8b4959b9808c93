package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An export gives {@code mongorestore} all that the cluster held, whatever it is called. */
class ExportIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static Exports exports;

    @BeforeAll
    static void start() {
        sandbox = Rewinding.backedUp(LAB.sandbox(ClusterSpec.replicaSet().members(1)));
        exports = new Exports(LAB, sandbox);
    }

    @Test
    void everyNameLoadsAndOnlyTheOwnerCanReadIt() throws IOException {
        Rewinding db = Rewinding.in(sandbox, "склад");
        for (String name : List.of(
                "я".repeat(41), "я".repeat(100), "я".repeat(100) + "x", "n".repeat(240), "a b+c/%24*", "two\nlines")) {
            db.insert(name, 2, i -> "{_id: %d}".formatted(i));
        }
        db.run("{create: '%s', viewOn: 'a', pipeline: []}".formatted("в".repeat(60)));
        db.run("{create: '%s', timeseries: {timeField: 't'}}".formatted("т".repeat(60)));
        db.insert("т".repeat(60), 1, _ -> "{t: {$date: 0}}");

        Path dump = assertLoads(db);

        try (Stream<Path> paths = Files.walk(dump)) {
            assertThat(paths)
                    .allSatisfy(path -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                            .isEqualTo(Files.isDirectory(path) ? "rwx------" : "rw-------"));
        }
    }

    @Test
    void everyIndexAndBucketLoadsAsItWas() {
        Rewinding db = Rewinding.in(sandbox, "series");
        db.run("{create: 'heat', timeseries: {timeField: 't', metaField: 'm'}}");
        db.run("{createIndexes: 'heat', indexes: [{name: 'v', key: {v: 1}}, {name: 'w', key: {w: -1}, hidden: true}]}");
        db.run("{collMod: 'heat', index: {name: 'v', hidden: true}}");
        db.run("{collMod: 'heat', index: {name: 'w', hidden: false}}");
        db.run("{create: 'mixed', timeseries: {timeField: 't'}}");
        db.run("{collMod: 'mixed', timeseriesBucketsMayHaveMixedSchemaData: true}");
        db.run(MixedSchemaIT.BUCKET.formatted("mixed"));
        db.run("{create: 'ancient', idIndex: {v: 1, key: {_id: 1}, name: '_id_'}}");
        db.run("{createIndexes: 'notes', indexes: [{name: 'words', key: {a: 'text'}, expireAfterSeconds: 5}]}");

        assertLoads(db);
    }

    @Test
    void aTimeSeriesLoadsThoughADumpCannotHideTheServersOwnIndex() {
        Rewinding db = Rewinding.in(sandbox, "veiled");
        db.run("{create: 'heat', timeseries: {timeField: 't', metaField: 'm'}}");
        db.insert("heat", 1, _ -> "{t: {$date: 0}}");
        Snapshot visible = db.remember().only(name -> name.startsWith("veiled."));
        db.run("{collMod: 'heat', index: {name: 'm_1_t_1', hidden: true}}");
        db.remember();
        Path dump = LAB.newFolder();

        Cli.Result export = sandbox.cli()
                .run("export", "--only", "veiled", "--out", dump.toString())
                .succeeded();

        assertThat(export.err()).contains("veiled.heat", "m_1_t_1");
        assertThat(visible.differencesTo(exports.load(dump, ClusterSpec.DEFAULT_VERSION)))
                .isEmpty();
    }

    @Test
    void aTimeSeriesWithACollationLoadsWithoutItsPartialIndex() {
        Rewinding db = Rewinding.in(sandbox, "collated");
        db.run(
                "{create: 'heat', timeseries: {timeField: 't', metaField: 'm'}, collation: {locale: 'en', strength: 2}}");
        db.run("{createIndexes: 'heat', indexes: [{name: 'v', key: {v: 1}, partialFilterExpression: {v: {$gt: 1}}}]}");
        db.insert("heat", 1, _ -> "{t: {$date: 0}}");
        String time = ClusterTime.of(db.remember().time()).toString();
        db.run("{dropIndexes: 'heat', index: 'v'}");
        Snapshot without = db.remember().only(name -> name.startsWith("collated."));
        Path dump = LAB.newFolder();

        Cli.Result export = sandbox.cli()
                .run("export", "--only", "collated", "--time", time, "--out", dump.toString())
                .succeeded();

        assertThat(export.err())
                .contains("collated.heat", "partialFilterExpression")
                .doesNotContain("m_1_t_1");
        assertThat(without.differencesTo(exports.load(dump, ClusterSpec.DEFAULT_VERSION)))
                .isEmpty();
    }

    private static Path assertLoads(Rewinding db) {
        Snapshot good = db.remember().only(name -> name.startsWith(db.db() + "."));
        Path dump = exports.export(good, "--only", db.db());
        Snapshot loaded = exports.load(dump, ClusterSpec.DEFAULT_VERSION);
        assertThat(withoutRequests(good).differencesTo(withoutRequests(loaded))).isEmpty();
        return dump;
    }

    /** A time series' index keeps the request that made it, which {@code collMod} does not change and no query heeds. */
    private static Snapshot withoutRequests(Snapshot snapshot) {
        return snapshot.withFacts(facts -> Maps.transformValues(facts, fact -> {
            BsonDocument definition = BsonDocument.parse(fact);
            definition.remove("originalSpec");
            return definition.toJson();
        }));
    }
}
