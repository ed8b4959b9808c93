package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.Updates;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Documents come back exactly, in collections that keep their UUIDs, wherever their ranges have gone since. */
final class RewindDocumentsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final boolean CLEAN = true;
    private static final boolean LEAVING_ORPHANS = false;

    private static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox = Rewinding.backedUp(LAB.sandbox(
                ClusterSpec.sharded(3).members(1).mongodArguments("--setParameter", "ttlMonitorSleepSecs=1")));
        sandbox.cluster().admin(new Document("balancerStop", 1));
    }

    @Test
    void rewritesOnlyWhatChangedAndCanBeUndone() {
        Rewinding shop = Rewinding.in(sandbox, "plain");
        shop.admin("{shardCollection: 'plain.orders', key: {_id: 'hashed'}}");
        shop.insert("orders", 5000, i -> "{_id: %d, n: %d, tags: [1, 2]}".formatted(i, i));
        UUID uuid = shop.uuid("orders");
        Snapshot good = shop.remember();
        shop.update("orders", "{n: {$lt: 100}}", "{$set: {lost: true}, $pop: {tags: 1}}");
        shop.delete("orders", "{n: {$gte: 4900}}");
        shop.insert("orders", 50, i -> "{_id: 'new%d', n: -1}".formatted(i));
        shop.delete("orders", "{_id: {$in: ['new0', 200]}}");
        shop.insert("orders", 1, _ -> "{_id: 200.0, n: 200, tags: [1, 2]}");
        Snapshot damaged = shop.remember();

        String remarks = shop.rewindTo(good);

        assertThat(remarks).contains("Rewound 250 documents in place.", "User writes were blocked for");
        assertThat(shop.uuid("orders")).isEqualTo(uuid);
        assertThat(shop.rewindTo(good)).contains("Rewound 0 documents");
        shop.undo(remarks);
        shop.restoring().assertHolds(damaged);
    }

    @Test
    void bringsBackADuplicateThatAnIndexWouldNowRefuse() {
        Rewinding shop = Rewinding.in(sandbox, "duplicates");
        shop.insert("orders", 3, i -> "{_id: %d, code: 1}".formatted(i));
        shop.run("{createIndexes: 'orders', indexes: [{key: {code: 1}, name: 'code'}]}");
        shop.run("{collMod: 'orders', index: {name: 'code', prepareUnique: true}}");
        Snapshot good = shop.remember();
        shop.delete("orders", "{_id: 0}");

        assertThat(shop.rewindTo(good)).contains("loaded 1 collection anew");
    }

    @Test
    void followsRangesThatMoved() {
        Rewinding shop = Rewinding.in(sandbox, "moved");
        shop.shardByK("orders");
        shop.insert("orders", 1000, i -> "{_id: %d, k: %d}".formatted(i, i));
        shop.move("orders", 900, 1000, 1, LEAVING_ORPHANS);
        UUID uuid = shop.uuid("orders");
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: {$in: [5, 105, 205, 305, 905]}}");
        shop.update("orders", "{k: {$in: [6, 106, 206, 306, 906]}}", "{$set: {bad: 1}}");
        shop.insert("orders", 4, i -> "{_id: 'new%d', k: %d}".formatted(i, i * 100));
        shop.move("orders", 0, 100, 1, LEAVING_ORPHANS);
        shop.move("orders", 100, 200, 2, CLEAN);
        // Only the shard in the middle logs this delete, as the first still holds its orphans.
        shop.move("orders", 200, 300, 1, LEAVING_ORPHANS);
        shop.delete("orders", "{k: 207}");
        shop.move("orders", 200, 300, 2, LEAVING_ORPHANS);
        shop.move("orders", 300, 400, 1, CLEAN);
        shop.delete("orders", "{k: 307}");
        shop.move("orders", 300, 400, 0, LEAVING_ORPHANS);
        Snapshot damaged = shop.remember();

        String remarks = shop.rewindTo(good);

        assertThat(shop.uuid("orders")).isEqualTo(uuid);
        assertThat(remarks)
                .as("16 changed, and 2 orphans were edited; those that only moved are left alone")
                .contains("Rewound 18 documents");
        assertThat(sandbox.cluster()
                        .shard(0)
                        .primary()
                        .client()
                        .getDatabase("moved")
                        .getCollection("orders")
                        .find(Filters.in("_id", 6, 7, 206, 208)))
                .as("of the donor's orphans, the 2 that were edited are gone")
                .map(orphan -> orphan.getInteger("_id"))
                .containsExactlyInAnyOrder(7, 208);
        shop.move("orders", 400, 500, 2, CLEAN);
        shop.undo(remarks);
        shop.restoring().assertHolds(damaged);
    }

    @Test
    void undoesShardKeyUpdatesAndKeepsOneIdOnTwoShards() {
        Rewinding shop = Rewinding.in(sandbox, "keys");
        shop.shardByK("orders");
        shop.move("orders", 100, 200, 1, CLEAN);
        shop.insert("orders", 10, i -> "{_id: %d, k: %d}".formatted(i, i));
        shop.insert("orders", 3, i -> "{_id: %d, k: %d}".formatted(i, 100 + i));
        UUID uuid = shop.uuid("orders");
        Snapshot good = shop.remember();
        shop.update("orders", "{k: 0}", "{$set: {bad: 1}}");
        shop.delete("orders", "{k: 101}");
        setKey(shop, 5, 150);
        setKey(shop, 6, 50);
        // The old key stays on this shard, where an orphan with the same id is now in the way.
        shop.move("orders", 50, 60, 2, LEAVING_ORPHANS);

        shop.rewindTo(good);

        assertThat(shop.uuid("orders")).isEqualTo(uuid);
    }

    @Test
    void stagesACollectionWhoseTwinIdsWouldNowShareAShard() {
        Rewinding shop = Rewinding.in(sandbox, "twins");
        shop.shardByK("orders");
        shop.move("orders", 100, 200, 1, CLEAN);
        shop.insert("orders", 2, i -> "{_id: 1, k: %d}".formatted(i * 100));
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: 100}");
        shop.move("orders", 100, 200, 0, CLEAN);

        assertThat(shop.rewindTo(good)).contains("loaded 1 collection anew");
    }

    @Test
    void handsUniqueValuesBackAcrossBatches() {
        Rewinding shop = Rewinding.in(sandbox, "unique");
        shop.run("{createIndexes: 'seats', indexes: [{key: {seat: 1}, name: 'seat', unique: true}]}");
        shop.insert("seats", 6000, i -> "{_id: %d, seat: %d}".formatted(i, i));
        shop.run("{create: 'names', collation: {locale: 'en', strength: 1}}");
        shop.insert("names", 2000, i -> "{_id: '%s%d'}".formatted(i % 2 == 0 ? "a" : "B", i));
        Snapshot good = shop.remember();
        shop.update("seats", "{}", "[{$set: {seat: {$subtract: [-1, '$seat']}}}]");
        shop.update("seats", "{}", "[{$set: {seat: {$subtract: [5999, '$_id']}}}]");
        shop.delete("names", "{}");
        shop.insert("names", 2000, i -> "{_id: '%s%d'}".formatted(i % 2 == 0 ? "A" : "b", i));

        assertThat(shop.rewindTo(good)).contains("Rewound 10,000 documents in place.");
    }

    @Test
    void replacesEditedDocumentsWhereTheyAreEvenUnderAUniqueIndex() {
        Rewinding shop = Rewinding.in(sandbox, "replaced");
        shop.run("{createIndexes: 'seats', indexes: [{key: {seat: 1}, name: 'seat', unique: true}]}");
        for (String name : List.of("seats", "plain")) {
            shop.insert(name, 3000, i -> "{_id: %d, seat: %d, a: 1, b: 2}".formatted(i, i));
        }
        Snapshot good = shop.remember();
        for (String name : List.of("seats", "plain")) {
            shop.update(name, "{}", "{$unset: {a: 1}}");
            shop.update(name, "{}", "{$set: {a: 1}}");
            shop.delete(name, "{_id: {$mod: [100, 0]}}");
        }
        List<BsonDocument> before = recordIds(shop, "seats", "plain");

        assertThat(shop.rewindTo(good)).contains("Rewound 6,000 documents in place.");

        assertThat(recordIds(shop, "seats", "plain")).containsAll(before);
    }

    /** With {@code --only}, a second round would show as blocked writes. */
    @Test
    void needsOneRoundWhereReplacingWillNotDo() {
        Rewinding shop = Rewinding.in(sandbox, "stubborn");
        shop.insert("flipped", 10, i -> "{_id: %d, on: true}".formatted(i));
        shop.insert("dollars", 10, i -> "{_id: %d, '$x': 1, n: 1}".formatted(i));
        shop.insert("retyped", 10, i -> "{_id: %d, n: 1}".formatted(i));
        shop.run("{createIndexes: 'swapped', indexes: [{key: {n: 1}, name: 'n', unique: true}]}");
        shop.insert("swapped", 10, i -> "{_id: %d, n: %d}".formatted(i, i));
        shop.shardByK("rekeyed");
        shop.insert("rekeyed", 10, i -> "{_id: %d, k: %d}".formatted(i, i));
        shop.insert("huge", 1, _ -> "{_id: 1, n: 1, s: '%s'}".formatted("y".repeat((16 << 20) - 29)));
        Snapshot good = shop.remember();
        shop.update("flipped", "{}", "{$set: {on: false}}");
        shop.update("flipped", "{_id: 3}", "{$set: {on: true}}");
        shop.update("dollars", "{}", "{$inc: {n: 1}}");
        shop.delete("retyped", "{}");
        shop.insert("retyped", 10, i -> "{_id: %d.0, n: 1}".formatted(i));
        shop.update("retyped", "{}", "{$inc: {n: 1}}");
        shop.update("swapped", "{}", "{$inc: {n: 100}}");
        shop.update("swapped", "{}", "[{$set: {n: {$subtract: [9, '$_id']}}}]");
        shop.collection("rekeyed").updateOne(Filters.eq("k", 5), Updates.set("k", 50));
        shop.update("huge", "{}", "{$inc: {n: 1}}");

        assertThat(shop.rewindTo(good, "--only", "stubborn"))
                .contains("Rewound 42 documents in place.")
                .doesNotContain("blocked");
    }

    @Test
    void keepsOddIdsFieldsAndSizes() {
        Rewinding shop = Rewinding.in(sandbox, "odd");
        List<String> ids = List.of(
                "null",
                "{$minKey: 1}",
                "{$maxKey: 1}",
                "{a: [1, {b: 2}]}",
                "{$numberDecimal: '1.50'}",
                "NaN",
                "''",
                "true");
        shop.insert("things", ids.size(), i -> "{_id: %s, '$x': 1, 'a.b': 2}".formatted(ids.get(i)));
        shop.run(
                "{insert: 'things', bypassEmptyTsReplacement: true, documents: [{_id: 7, t: {$timestamp: {t: 0, i: 0}}}]}");
        shop.insert("things", 1, _ -> "{_id: 8, s: '%s'}".formatted("y".repeat((16 << 20) - 22)));
        shop.run("{collMod: 'things', validator: {never: 1}}");
        shop.run("{create: 'clustered', clusteredIndex: {key: {_id: 1}, unique: true}}");
        shop.insert("clustered", 100, i -> "{_id: 'c%d', n: %d}".formatted(i, i));
        Snapshot good = shop.remember();
        shop.delete("things", "{}");
        shop.insert("things", ids.size(), i -> "{_id: %s}".formatted(ids.get(i)));
        shop.insert("things", 60, i -> "{_id: 'big%d', s: '%s'}".formatted(i, "z".repeat(2 << 20)));
        shop.update("clustered", "{n: {$mod: [7, 0]}}", "{$inc: {n: 1}}");

        assertThat(shop.rewindTo(good)).contains("Rewound 85 documents in place.");
    }

    @Test
    void bringsBackMeasurementsAndExpiredDocuments() {
        Rewinding shop = Rewinding.in(sandbox, "timed");
        shop.admin(
                "{shardCollection: 'timed.weather', key: {m: 'hashed'}, timeseries: {timeField: 't', metaField: 'm'}}");
        IntFunction<String> measurement = i -> "{t: {$date: %d}, m: %d, v: %d}".formatted(i * 1000, i % 8, i);
        shop.insert("weather", 100, measurement);
        shop.run("{createIndexes: 'sessions', indexes: [{key: {t: 1}, name: 'ttl', expireAfterSeconds: 8}]}");
        shop.insert("sessions", 20, i -> "{_id: %d, t: {$date: %d}}".formatted(i, System.currentTimeMillis()));
        Snapshot good = shop.remember();
        shop.insert("weather", 100, i -> measurement.apply(i + 100));
        shop.delete("weather", "{m: 3}");
        Await.until("expiry", () -> shop.collection("sessions").countDocuments() == 0);

        Document result = shop.start(good, "--only", "timed", "--keep-ttl-paused")
                .await()
                .succeeded()
                .json();

        assertThat(result.getString("reason"))
                .contains("TTL expiry is paused", "loaded 1 collection anew")
                .doesNotContain("blocked");
        assertThat(shop.collection("sessions").countDocuments()).isEqualTo(20);
        assertThat(shop.restoring().judge().compare(good))
                .singleElement()
                .asString()
                .contains("index ttl");
        shop.insert("weather", 8, i -> measurement.apply(i + 200));
        assertThat(shop.collection("weather").countDocuments())
                .as("an open bucket does not bring removed measurements back")
                .isEqualTo(108);
        sandbox.cli().run("resume-ttl").succeeded();
        Await.until("expiry", () -> shop.collection("sessions").countDocuments() == 0);
    }

    private static List<BsonDocument> recordIds(Rewinding shop, String... names) {
        return Stream.of(names)
                .flatMap(name -> Streams.stream(shop.collection(name)
                        .find()
                        .projection(Projections.include("_id"))
                        .showRecordId(true)))
                .toList();
    }

    private static void setKey(Rewinding shop, int from, int to) {
        shop.collection("orders").updateOne(Filters.eq("k", from), Updates.set("k", to));
    }
}
