package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Sorts;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What only a sharded cluster's catalog can hold: shard keys' indexes, shards that disagree, and zones. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ShardedCatalogIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox = Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1)));
        sandbox.cluster().admin(Document.parse("{balancerStop: 1}"));
    }

    @Test
    void aLoadShardsOnAnIndexThatServesTheKey() {
        Rewinding db = Rewinding.in(sandbox, "keyed");
        db.run(
                "{createIndexes: 'places', indexes: [{name: 'a', key: {k: 1, at: '2dsphere'}}, {name: 'b', key: {k: 1, when: 1}}]}");
        db.insert("places", 10, i -> "{_id: %d, k: %1$d}".formatted(i));
        db.shardByK("places");
        db.run("{create: 'heat', timeseries: {timeField: 't', metaField: 'k'}}");
        db.run("{dropIndexes: 'heat', index: 'k_1_t_1'}");
        db.run("{createIndexes: 'heat', indexes: [{name: 'own', key: {k: 1, t: 1}}]}");
        db.insert("heat", 3, i -> "{k: %d, t: {$date: 0}}".formatted(i));
        db.shardByK("heat");
        Snapshot good = db.remember();
        db.run("{dropDatabase: 1}");

        db.restoring().restore(good, "--only", "keyed");

        db.restoring().assertHolds(good);
    }

    @ParameterizedTest
    @CsvSource({"load, false", "rewind, false", "files, false", "auto, true"})
    void eachShardGetsBackTheIndexesThatItHad(String method, boolean dropped) {
        String name = "uneven_" + method;
        Rewinding db = spread(name);
        db.insert("people", 2, i -> "{_id: %d, k: 70, mail: 'same'}".formatted(100 + i));
        String create = "{createIndexes: 'people', indexes: [%s]}";
        onShard(0, name, create.formatted("""
                {name: 'mail', key: {k: 1, mail: 1}, unique: true}, {name: 'other', key: {a: 1}},
                {name: 'seen', key: {seen: 1}, expireAfterSeconds: 600}"""));
        onShard(1, name, create.formatted("{name: 'mail', key: {k: 1, mail: 1}}, {name: 'other', key: {b: 1}}"));
        onShard(1, name, "{collMod: 'people', index: {name: 'k_1', hidden: true}}");
        List<Set<BsonDocument>> then = indexesByShard(name);
        Snapshot good = db.remember();
        onShard(0, name, "{dropIndexes: 'people', index: 'mail'}");
        if (dropped) {
            db.run("{drop: 'people'}");
        }

        Document result = sandbox.cli().json(Rewinding.restore(good, "--only", name, "--method", method, "--yes"));

        assertThat(result.getString("reason")).contains("the shards differed in the index");
        assertThat(db.collection("people").countDocuments()).isEqualTo(102);
        Await.until("expiry to resume", () -> indexesByShard(name).equals(then));
    }

    @Test
    void anExpiryThatDiffersByShardIsNamedAndTheLongestIsKept() {
        Rewinding db = spread("expiry");
        String create = "{createIndexes: 'people', indexes: [{name: 'seen', key: {seen: 1}, expireAfterSeconds: %d}]}";
        onShard(0, "expiry", create.formatted(600));
        onShard(1, "expiry", create.formatted(900));
        Snapshot good = db.remember();
        db.run("{drop: 'people'}");

        assertThat(plan(good, "expiry")).contains("index seen of expiry.people");
        db.restoring().restore(good, "--only", "expiry");

        BsonDocument longest = BsonDocument.parse("{v: 2, key: {seen: 1}, name: 'seen', expireAfterSeconds: 900}");
        Await.until("expiry to resume", () -> indexesByShard("expiry").stream().allMatch(all -> all.contains(longest)));
    }

    private static List<Set<BsonDocument>> indexesByShard(String db) {
        return Stream.of(0, 1)
                .map(shard -> Menagerie.collection(
                        sandbox.cluster().shard(shard).primary().client(), db, "people"))
                .<Set<BsonDocument>>map(
                        people -> people.listIndexes(BsonDocument.class).into(new HashSet<>()))
                .toList();
    }

    @Test
    void aTimeInsideShardCollectionShowsItWholeOrNotAtAll() {
        Rewinding db = Rewinding.in(sandbox, "midway");
        db.insert("other", 1, _ -> "{}");
        Snapshot before = db.remember();
        db.shardByK("fresh");
        db.remember();
        BsonTimestamp created = Menagerie.collection(
                        sandbox.cluster().shard(0).primary().client(), "local", "oplog.rs")
                .find(Filters.and(Filters.eq("ns", "midway.$cmd"), Filters.eq("o.create", "fresh")))
                .sort(Sorts.descending("$natural"))
                .first()
                .getTimestamp("ts");

        db.restoring().restore(new Snapshot(created, before.namespaces()), "--only", "midway");

        db.restoring().assertHolds(before);
    }

    @Test
    void aZonesDataGoesToItsZoneOrNowhere() {
        Rewinding db = spread("zoned");
        zone("addShardToZone", 0, "US");
        zone("addShardToZone", 1, "EU");
        db.admin("{updateZoneKeyRange: 'zoned.people', min: {k: 0}, max: {k: 50}, zone: 'US'}");
        db.admin("{updateZoneKeyRange: 'zoned.people', min: {k: 50}, max: {k: 100}, zone: 'EU'}");
        Snapshot good = db.remember();
        db.run("{drop: 'people'}");

        zone("removeShardFromZone", 1, "EU");
        assertThat(plan(good, "zoned")).contains("shard1 to EU");

        zone("addShardToZone", 1, "APAC");
        Cli.Result refused = db.restoring().attempt(good, "--only", "zoned");
        assertThat(refused.status()).isEqualTo(3);
        assertThat(refused.json().getString("reason")).contains("shard1", "EU");

        zone("addShardToZone", 0, "EU");
        zone("removeShardFromZone", 0, "US");
        zone("addShardToZone", 1, "US");
        assertThat(plan(good, "zoned")).contains("shard0 on shard1", "shard1 on shard0");
        db.restoring().restore(good, "--only", "zoned");

        db.restoring().assertHolds(good);
        assertThat(Menagerie.collection(sandbox.cluster().shard(0).primary().client(), "zoned", "people")
                        .distinct("k", Integer.class))
                .hasSize(50)
                .allMatch(k -> k >= 50);
        assertThat(db.restoring().config("shards"))
                .extracting(shard -> shard.getArray("tags").stream()
                        .map(tag -> tag.asString().getValue())
                        .toList())
                .containsExactly(List.of("EU"), List.of("APAC", "US"));
    }

    @Test
    void whatNoRestorePutsBackIsNamedByTheBackupAndThePlan() {
        Rewinding db = Rewinding.in(sandbox, "tuned");
        db.insert("orders", 1, _ -> "{}");
        assertThat(sandbox.cli().json("backup").getString("reason")).isNull();
        db.admin("{setDefaultRWConcern: 1, defaultReadConcern: {level: 'majority'}, defaultWriteConcern: {w: 1}}");
        db.admin(
                "{setQuerySettings: {find: 'orders', filter: {a: 1}, $db: 'tuned'}, settings: {queryFramework: 'classic'}}");
        onShard(1, "__mdb_internal_search", "{insert: 'indexCatalog', documents: [{definition: {name: 'by_title'}}]}");
        String[] named = {"default read concern", "default write concern", "query settings", "search indexes [by_title]"
        };

        assertThat(sandbox.cli().json("backup").getString("reason")).contains(named);
        assertThat(plan(db.remember(), "tuned")).contains(named);
    }

    /** Last, as it leaves a collection that no whole restore can take. */
    @Test
    @Order(Order.DEFAULT + 1)
    void aCollectionThatOneShardHasLostStopsNoOther() {
        spread("broken");
        Rewinding db = Rewinding.in(sandbox, "sound");
        db.insert("orders", 3, i -> "{_id: %d}".formatted(i));
        onShard(1, "admin", "{applyOps: [{op: 'c', ns: 'broken.$cmd', o: {drop: 'people'}}]}");
        Snapshot at = new Snapshot(db.restoring().judge().time(), Map.of());
        sandbox.awaitRestorable(ClusterTime.of(at.time()));

        for (String method : List.of("rewind", "load")) {
            db.delete("orders", "{}");
            sandbox.cli().json(Rewinding.restore(at, "--only", "sound", "--method", method, "--yes"));
            assertThat(db.collection("orders").countDocuments()).isEqualTo(3);
        }
        new Exports(LAB, sandbox).export(at, "--only", "sound");
        assertThat(db.restoring().attempt(at).json().getString("reason")).contains("broken.people");
    }

    /** 100 people, with {@code k} from 50 on the second shard. */
    private static Rewinding spread(String name) {
        Rewinding db = Rewinding.in(sandbox, name);
        db.shardByK("people");
        db.move("people", 50, 100, 1, true);
        db.insert("people", 100, i -> "{_id: %d, k: %1$d, mail: 'm%1$d'}".formatted(i));
        return db;
    }

    private static String plan(Snapshot to, String only) {
        return sandbox.cli()
                .json(Rewinding.restore(to, "--only", only, "--dry-run"))
                .toJson();
    }

    private static void zone(String command, int shard, String zone) {
        Menagerie.run(
                sandbox.cluster().client(), "admin", "{%s: 'shard%d', zone: '%s'}".formatted(command, shard, zone));
    }

    private static void onShard(int shard, String db, String command) {
        Menagerie.run(sandbox.cluster().shard(shard).primary().client(), db, command);
    }
}
