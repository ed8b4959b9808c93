package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clustered, time-series and collated collections, and every kind of index, are restored by files, and those that must be are loaded. */
class WrittenKindsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int COUNT = 600;
    private static final String CLUSTERED = "clusteredIndex: {key: {_id: 1}, unique: true}";
    private static final String SERIES = "timeseries: {timeField: 't', metaField: 'k'}";
    private static final String FRENCH = "collation: {locale: 'fr', strength: 1}";
    private static final long RECENT = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();
    private static final long FAR = Instant.parse("2110-01-01T00:00:00Z").toEpochMilli();
    private static final Instant LATE = Instant.parse("2040-01-01T00:00:00Z");

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void eachIsWrittenOrLoadedAndComesBack(String version) {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1).version(version));
        Rewinding shop = Rewinding.in(sandbox, "shop");
        createWritten(shop);
        createPlaces(shop);
        createByText(shop);
        shop.run("{create: 'log', capped: true, size: 100000000, max: %d}".formatted(COUNT));
        index(shop, "log", "{key: {tags: 1}, name: 'tags'}");
        appendToLog(shop, 0, COUNT);
        Rewinding.backedUp(sandbox);
        appendToLog(shop, COUNT, COUNT / 2);
        shop.update("orders", "{k: {$lt: 50}}", "{$push: {tags: 2.5}}");
        shop.insert("heat", COUNT, n -> "{t: {$date: %d}, k: %d, v: -1}".formatted(RECENT + 60_000 + n, n));
        // The oplog does not say what this collMod allows, so only the bucket shows it.
        shop.run("{collMod: 'mixed', timeseriesBucketsMayHaveMixedSchemaData: true}");
        shop.run(MixedSchemaIT.BUCKET.formatted("mixed"));
        shop.run("{collMod: 'heat', timeseriesBucketsMayHaveMixedSchemaData: true}");
        shop.run(MixedSchemaIT.BUCKET
                .formatted("heat")
                .replace("0000003c", "67748580")
                .replace("$date: 6", "$date: 173568960")
                .replace("control:", "meta: 300, control:"));
        Snapshot good = shop.remember();
        assertDrillsPass(shop, good, version);
        shop.run("{dropDatabase: 1}");

        Restoring restoring = new Restoring(sandbox, "files");
        restoring.restore(good);

        restoring.assertHolds(good);
        new EveryMember(sandbox.cluster()).assertEqualAndValid();
        assertThat(List.of(
                        "orders",
                        "system.buckets.heat",
                        "system.buckets.eras",
                        "names",
                        "packed",
                        "places",
                        "logins",
                        "words",
                        "log"))
                .allSatisfy(
                        name -> assertThat(loggedInserts(shop, name)).as(name).isLessThan(COUNT / 10));
        assertThat(loggedInserts(shop, "laterWords")).isGreaterThanOrEqualTo(2);
        assertThat(loggedInserts(shop, "system.buckets.mixed")).isZero();
        assertThat(loggedInserts(shop, "system.buckets.mixedEarlier")).isZero();
        assertAnswers(shop);
        assertPlacesAreFound(shop);
        assertThat(builtByServers(shop, "places")).containsOnly("old");
        assertThat(builtByServers(shop, "names")).isEmpty();
        assertThat(builtByServers(shop, "orders")).isEmpty();
        assertThat(builtByServers(shop, "logins")).isEmpty();

        // The next restore has the order of the older ones only from the log's note of this one.
        appendToLog(shop, 2 * COUNT, COUNT / 10);
        assertThat(count(shop, "log", "{}")).isEqualTo(COUNT);

        // By itself, as its whole shard is then loaded: a restart would make the server forget the far times.
        shop.run("{create: 'far', " + SERIES + "}");
        shop.insert("far", COUNT, n -> "{t: {$date: %d}, k: %d}".formatted(FAR, n));
        Snapshot withFar = shop.remember();
        shop.run("{drop: 'far'}");
        restoring.restore(withFar);

        restoring.assertHolds(withFar);
        new EveryMember(sandbox.cluster()).assertEqualAndValid();
        assertThat(loggedInserts(shop, "system.buckets.far")).isGreaterThanOrEqualTo(COUNT);
        assertThat(shop.collection("far").countDocuments(Filters.gte("t", LATE)))
                .isEqualTo(COUNT);
        assertThat(sandbox.cli().run("events").succeeded().out())
                .contains("a time before 1902 or after 2106", "text under a collation");
    }

    /** A drill writes the same ones, into a server of its own. */
    private static void assertDrillsPass(Rewinding shop, Snapshot at, String version) {
        ClusterTime time = ClusterTime.of(at.time());
        shop.sandbox().awaitRestorable(time);
        List<String> loaded = new ArrayList<>();
        for (String shard : List.of(shop.shard(0), shop.shard(1))) {
            Document result = shop.sandbox()
                    .cli()
                    .json(
                            "drill",
                            "--shard=" + shard,
                            "--time=" + time,
                            "--dir=" + LAB.newFolder(),
                            "--mongod=" + Checkout.mongoProgram(version, "mongod"));
            assertThat(result.get("documents", Number.class).longValue()).isPositive();
            loaded.addAll(result.getList("loaded", String.class));
        }
        assertThat(loaded).containsExactly("shop.laterWords");
    }

    private static void createWritten(Rewinding shop) {
        shop.run("{create: 'orders', " + CLUSTERED + "}");
        index(shop, "orders", "{key: {k: 1, n: -1}, name: 'kn', unique: true}, {key: {tags: 1}, name: 'tags'}");
        index(shop, "orders", "{key: {'$**': 1}, name: 'all'}");
        shop.shardByK("orders");
        shop.move("orders", 200, 400, 1, true);
        shop.insert(
                "orders", COUNT, n -> "{_id: '%s%d', k: %d, n: 1.5, tags: [1, %d]}".formatted("x".repeat(n), n, n, n));

        shop.run("{create: 'heat', " + SERIES + ", expireAfterSeconds: 1000000000}");
        index(
                shop,
                "heat",
                "{key: {v: -1}, name: 'v'}, {key: {k: 1, w: 1}, name: 'w', partialFilterExpression: {k: {$gt: 9}}}");
        shop.shardByK("heat");
        shop.admin("{moveRange: 'shop.system.buckets.heat', min: {meta: 200}, max: {meta: 400}, toShard: '%s'}"
                .formatted(shop.shard(1)));
        shop.insert("heat", COUNT, n -> "{t: {$date: %d}, k: %d, v: %d}".formatted(RECENT + n, n, n));

        shop.run("{create: 'eras', " + SERIES + "}");
        shop.insert(
                "eras", COUNT, n -> "{t: {$date: %d}, k: %d}".formatted(n == 1 ? FAR : n % 2 * LATE.toEpochMilli(), n));

        shop.run("{create: 'mixed', timeseries: {timeField: 't'}}");
        shop.run("{create: 'mixedEarlier', timeseries: {timeField: 't'}}");
        shop.run("{collMod: 'mixedEarlier', timeseriesBucketsMayHaveMixedSchemaData: true}");
        shop.run(MixedSchemaIT.BUCKET.formatted("mixedEarlier"));

        shop.run("{create: 'names', " + FRENCH + "}");
        index(shop, "names", "{key: {name: 1}, name: 'name'}, {key: {k: 1}, name: 'k'}");
        shop.insert("names", COUNT, n -> "{_id: %d, k: %d, name: 'Zo\u00e9 %d'}".formatted(n, n, n));

        shop.run("{create: 'logins', " + FRENCH + "}");
        index(
                shop,
                "logins",
                "{key: {mail: 1}, name: 'mail', unique: true, partialFilterExpression: {state: 'OPEN'}}, {key: {'$**': 1}, name: 'all'}");
        shop.insert(
                "logins",
                COUNT,
                n -> "{_id: '%s%d', mail: 'm%d', state: '%s'}"
                        .formatted(List.of("a", "B", "\u00e9").get(n % 3), n, n / 2, n % 2 == 0 ? "open" : "shut"));

        shop.run("{create: 'packed', storageEngine: {wiredTiger: {configString: 'block_compressor=zstd'}}}");
        index(shop, "packed", "{key: {'at.1': 1}, name: 'latitude'}");
        shop.insert("packed", COUNT, n -> "{_id: %d, at: [1.5, %d]}".formatted(n, n));
    }

    /** Only a few documents make an index multikey. */
    private static void createPlaces(Rewinding shop) {
        index(shop, "places", """
                {key: {about: 'text'}, name: 'words'}, {key: {at: '2dsphere', sizes: -1}, name: 'globe'},
                {key: {flat: '2d'}, name: 'flat'}, {key: {'$**': 1}, name: 'all'}, {key: {name: 1, 'has.$**': 1}, name: 'has'},
                {key: {k: 1, name: -1}, name: 'name', collation: {locale: 'fr', strength: 1}},
                {key: {elsewhere: '2dsphere'}, name: 'old', '2dsphereIndexVersion': 1}, {key: {stops: '2d'}, name: 'onlyLarge'}""");
        shop.shardByK("places");
        shop.move("places", 200, 400, 1, true);
        String usual = "about: 'inns', at: [1, 1], flat: [1, 1], sizes: 5, has: {rooms: 5}";
        String rare = """
                about: 'running cats', at: {type: 'Polygon', coordinates: [[[20, 20], [21, 20], [20, 21], [20, 20]]]},
                flat: [[20, 20], [21, 21]], sizes: [1, 9], has: {rooms: [1, 9]}""";
        String large = usual + ", stops: [[1, 1], [2, 2]], pad: '" + "x".repeat(70_000) + "'";
        shop.insert(
                "places",
                COUNT,
                n -> "{_id: %d, k: %d, name: 'Zo\u00e9', note: '%s', %s}"
                        .formatted(n, n, "y".repeat(2_000), n % 100 == 57 ? rare : n == 300 ? large : usual));
    }

    private static void assertPlacesAreFound(Rewinding shop) {
        Map<String, String> rare = Map.of(
                "globe", "{at: {$geoWithin: {$centerSphere: [[20, 20], 0.1]}}, sizes: {$gt: 6, $lt: 3}}",
                "flat", "{flat: {$geoWithin: {$box: [[19, 19], [22, 22]]}}}",
                "all", "{sizes: {$gt: 6, $lt: 3}}",
                "has", "{name: 'Zo\u00e9', 'has.rooms': {$gt: 6, $lt: 3}}");
        rare.forEach((index, filter) -> assertThat(shop.collection("places")
                        .find(BsonDocument.parse(filter))
                        .hintString(index))
                .as(index)
                .hasSize(COUNT / 100));
        assertThat(count(shop, "places", "{stops: {$geoWithin: {$box: [[0, 0], [3, 3]]}}}"))
                .isEqualTo(1);
        assertThat(count(shop, "places", "{$text: {$search: 'cat runs'}}")).isEqualTo(COUNT / 100);
    }

    /** An index that is made while its collection is empty takes no build. */
    private static List<String> builtByServers(Rewinding shop, String name) {
        List<String> names = new ArrayList<>();
        for (Node member : shop.sandbox().cluster().members()) {
            Menagerie.collection(member.client(), "local", "oplog.rs")
                    .distinct(
                            "o.indexes.name",
                            Filters.and(
                                    Filters.eq("ui", new BsonBinary(shop.uuid(name))),
                                    Filters.exists("o.commitIndexBuild")),
                            String.class)
                    .into(names);
        }
        return names;
    }

    private static void createByText(Rewinding shop) {
        shop.run("{create: 'words', " + FRENCH + ", " + CLUSTERED + "}");
        index(shop, "words", "{key: {k: 1}, name: 'k'}");
        shop.insert(
                "words",
                COUNT,
                n -> "{_id: '%s%d', k: [%d], pad: '%s'}"
                        .formatted(List.of("a", "B", "\u00e9").get(n % 3), n, n, "x".repeat(n == 7 ? 70_000 : 0)));
        // The build goes by the first id.
        shop.run("{create: 'laterWords', " + FRENCH + ", " + CLUSTERED + "}");
        shop.insert("laterWords", 2, n -> n == 0 ? "{_id: 0}" : "{_id: 'w'}");
    }

    /** The ids are in no order. */
    private static void appendToLog(Rewinding shop, int first, int count) {
        shop.insert(
                "log",
                count,
                n -> "{_id: %d, tags: [1, %d], pad: '%s'}"
                        .formatted((first + n) * 7919 % 10_007, n, "x".repeat(9_000)));
    }

    private static void assertAnswers(Rewinding shop) {
        assertThat(count(shop, "orders", "{tags: {$gt: 2, $lt: 2}, k: {$lt: 50}}"))
                .isEqualTo(50);
        assertThat(count(shop, "heat", "{v: -1}")).isEqualTo(COUNT);
        assertThat(shop.collection("eras").countDocuments(Filters.gte("t", LATE)))
                .isEqualTo(COUNT / 2);
        assertThat(count(shop, "mixed", "{v: {$gt: 0}}")).isEqualTo(1);
        assertThat(count(shop, "heat", "{k: 300, v: 1}")).isEqualTo(1);
        assertThat(count(shop, "mixedEarlier", "{v: {$gt: 0}}")).isEqualTo(1);
        assertThat(count(shop, "names", "{name: 'zoe 7'}")).isEqualTo(1);
        assertThat(count(shop, "words", "{_id: 'E2'}")).isEqualTo(1);
        assertThat(count(shop, "logins", "{_id: {$in: ['A0', 'b1', 'E2']}}")).isEqualTo(3);
        shop.insert("heat", 1, _ -> "{t: {$date: %d}, k: 5, v: -1}".formatted(RECENT));
        assertThat(count(shop, "heat", "{v: -1}")).isEqualTo(COUNT + 1);
    }

    private static long count(Rewinding shop, String name, String filter) {
        return shop.collection(name).countDocuments(BsonDocument.parse(filter));
    }

    private static void index(Rewinding shop, String name, String specs) {
        shop.run("{createIndexes: '%s', indexes: [%s]}".formatted(name, specs));
    }

    private static long loggedInserts(Rewinding shop, String name) {
        return new LoggedInserts(shop.sandbox().cluster()).into(shop.uuid(name));
    }
}
