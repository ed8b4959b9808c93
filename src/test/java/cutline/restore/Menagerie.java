package cutline.restore;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.InsertManyOptions;
import cutline.lab.sandbox.LocalCluster;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.bson.BsonDocument;

/** One of every kind of collection, index and view, on a cluster of two or more shards. */
final class Menagerie {
    static final String DB = "zoo";
    private static final long DAY_MS = 86_400_000;

    private final MongoClient client;
    private final String first;
    private final String second;

    Menagerie(LocalCluster cluster) {
        this.client = cluster.client();
        this.first = cluster.shard(0).name();
        this.second = cluster.shards().size() > 1 ? cluster.shard(1).name() : "config";
    }

    static BsonDocument run(MongoClient client, String db, String command) {
        return client.getDatabase(db).runCommand(BsonDocument.parse(command), BsonDocument.class);
    }

    static MongoCollection<BsonDocument> collection(MongoClient client, String db, String name) {
        return client.getDatabase(db).getCollection(name, BsonDocument.class);
    }

    static void insert(MongoClient client, String db, String name, int count, IntFunction<String> document) {
        collection(client, db, name)
                .insertMany(
                        IntStream.range(0, count)
                                .mapToObj(document)
                                .map(BsonDocument::parse)
                                .toList(),
                        new InsertManyOptions().bypassDocumentValidation(true));
    }

    void create() {
        admin("{enableSharding: 'zoo', primaryShard: '%s'}".formatted(first));
        admin("{enableSharding: 'annex', primaryShard: '%s'}".formatted(second));
        sharded();
        indexes();
        options();
        timeSeries();
        run("{create: 'big_cats', viewOn: 'hashed', pipeline: [{$match: {n: {$gt: 5}}}]}");
        run("{create: 'french_view', viewOn: 'french', pipeline: [], collation: {locale: 'fr', strength: 2}}");
        insert("system.js", 2, i -> "{_id: 'f%d', value: {$code: 'function() { return 1; }'}}".formatted(i));
        insert(client, "annex", "notes", 10, i -> "{_id: %d}".formatted(i));
    }

    /** Changes that the log must carry: the first three are ones that another tool lost. */
    void evolve() {
        run("{createIndexes: 'draft', indexes: [{key: {code: 1}, name: 'code', unique: true}]}");
        insert("draft", 5, i -> "{_id: %d, code: %d}".formatted(i, i));
        admin("{renameCollection: 'zoo.draft', to: 'zoo.published'}");
        run("{collMod: 'indexed', index: {name: 'plain', hidden: true}}");
        admin("{shardCollection: 'zoo.late', key: {_id: 'hashed'}}");
        insert("late", 50, i -> "{_id: %d}".formatted(i));
        run(
                "{update: 'published', updates: [{q: {_id: 0}, u: {$set: {code: 9}}}, {q: {_id: 1}, u: {$set: {code: 0}}}]}");
        run("{update: 'hashed', updates: [{q: {n: {$lt: 100}}, u: {$inc: {n: 1}}, multi: true}]}");
        insert("capped", 7, i -> "{_id: %d}".formatted(-i - 1));
        insert("weather", 5, i -> measurement(i + 100));
    }

    /** What a bad day does, including names that change their kind. */
    void wreck() {
        run("{delete: 'hashed', deletes: [{q: {n: {$gt: 500}}, limit: 0}]}");
        run("{drop: 'ranged'}");
        run("{create: 'ranged', viewOn: 'hashed', pipeline: []}");
        run("{drop: 'big_cats'}");
        insert("big_cats", 1, _ -> "{}");
        run("{collMod: 'french_view', viewOn: 'french', pipeline: [{$limit: 1}]}");
        run("{drop: 'tides'}");
        insert("tides", 1, _ -> "{}");
        run("{drop: 'clustered'}");
        run("{create: 'clustered', timeseries: {timeField: 't'}}");
        run("{dropIndexes: 'indexed', index: '*'}");
        insert("system.js", 1, _ -> "{_id: 'extra', value: 1}");
        run(client, "annex", "{dropDatabase: 1}");
        admin("{shardCollection: 'newer.things', key: {k: 1}}");
        insert(client, "newer", "things", 3, i -> "{k: %d}".formatted(i));
        run(client, "newer", "{create: 'look', viewOn: 'things', pipeline: []}");
        run(client, "newer", "{create: 'series', timeseries: {timeField: 't'}}");
    }

    private void sharded() {
        admin("{shardCollection: 'zoo.hashed', key: {_id: 'hashed'}}");
        run("{createIndexes: 'hashed', indexes: [{key: {n: 1}, name: 'n'}]}");
        insert("hashed", 12_000, i -> "{_id: %d, n: %d, pad: '%s'}".formatted(i, i, "x".repeat(900)));

        admin("{addShardToZone: '%s', zone: 'north'}".formatted(first));
        admin("{addShardToZone: '%s', zone: 'south'}".formatted(second));
        admin("{updateZoneKeyRange: 'zoo.ranged', min: {k: 0}, max: {k: 50}, zone: 'north'}");
        admin("{updateZoneKeyRange: 'zoo.ranged', min: {k: 50}, max: {k: 80}, zone: 'south'}");
        run("{createIndexes: 'ranged', indexes: [{key: {k: 1, j: -1}, name: 'own_name'}]}");
        admin("{shardCollection: 'zoo.ranged', key: {k: 1}}");
        insert("ranged", 200, i -> "{_id: %d, k: %d, j: 1}".formatted(i, i - 20));

        run("{create: 'french', collation: {locale: 'fr', strength: 2}}");
        run("{createIndexes: 'french', indexes: [{key: {legacy: 1}, name: 'legacy', v: 1}]}");
        admin("{shardCollection: 'zoo.french', key: {k: 1}, unique: true, collation: {locale: 'simple'}}");
        run("{createIndexes: 'french', indexes: [{key: {w: 1}, name: 'fr'},"
                + " {key: {w: -1}, name: 'bytes', collation: {locale: 'simple'}}]}");
        insert("french", 20, i -> "{_id: '%s%d', k: %d, w: 'côte'}".formatted(i % 2 == 0 ? "a" : "B", i, i));
        admin("{moveRange: 'zoo.french', min: {k: 10}, max: {k: {$maxKey: 1}}, toShard: '%s'}".formatted(second));
    }

    private void indexes() {
        insert(
                "indexed",
                30,
                i -> "{_id: %d, u: %d, d: 1, s: 'some words', a: [1, 2], g: [1, 2], o: {x: 1}}".formatted(i, i));
        run("""
                {createIndexes: 'indexed', indexes: [
                  {key: {a: 1}, name: 'plain'},
                  {key: {u: 1}, name: 'unique', unique: true, sparse: true},
                  {key: {u: -1, d: 1}, name: 'partial', partialFilterExpression: {u: {$gt: 3}}},
                  {key: {s: 'text'}, name: 'text', weights: {s: 3}, default_language: 'french'},
                  {key: {g: '2d'}, name: 'flat', bits: 20, min: -10, max: 10},
                  {key: {g: '2dsphere'}, name: 'round'},
                  {key: {'$**': 1}, name: 'wild', wildcardProjection: {o: 1}},
                  {key: {s: 'hashed'}, name: 'hash', hidden: true},
                  {key: {s: 1}, name: 'german', collation: {locale: 'de'}},
                  {key: {d: 1}, name: 'becoming_unique'},
                  {key: {t: 'hashed'}, name: 'hashed_ttl', expireAfterSeconds: 3600},
                  {key: {t: -1}, name: 'odd_ttl', expireAfterSeconds: 0, hidden: true, partialFilterExpression: {d: 2}},
                  {key: {t: 1}, name: 'ttl', expireAfterSeconds: 3600}]}""");
        run("{collMod: 'indexed', index: {name: 'becoming_unique', prepareUnique: true}}");
    }

    private void options() {
        insert("validated", 5, i -> "{_id: %d, age: 'unknown'}".formatted(i));
        run("{collMod: 'validated', validator: {age: {$type: 'int'}}, validationLevel: 'moderate'}");
        run("{create: 'capped', capped: true, size: 100000, max: 20}");
        insert("capped", 30, i -> "{_id: %d}".formatted(i * 7 % 31));
        run(
                "{create: 'clustered', clusteredIndex: {key: {_id: 1}, unique: true, name: 'own'}, expireAfterSeconds: 999999}");
        insert("clustered", 10, i -> "{_id: 'c%d'}".formatted(i));
        run("{create: 'empty', changeStreamPreAndPostImages: {enabled: true}}");
        insert("odd", 1, _ -> "{_id: {$maxKey: 1}, 'a.b': 1, '': 2, '$x': 3}");
        run("{insert: 'odd', bypassEmptyTsReplacement: true, documents: [{_id: 1, t: {$timestamp: {t: 0, i: 0}}}]}");
        insert("odd", 1, _ -> "{_id: 2, s: '%s'}".formatted("y".repeat((16 << 20) - 22)));
    }

    private void timeSeries() {
        String series = "timeseries: {timeField: 't', metaField: 'm', granularity: 'minutes'}";
        run("{create: 'weather', %s, expireAfterSeconds: 99999999}".formatted(series));
        run("{createIndexes: 'weather', indexes: [{key: {v: 1}, name: 'value'}]}");
        admin("{shardCollection: 'zoo.tides', key: {'m.site': 1, t: 1}, %s}".formatted(series));
        admin("""
                {moveRange: 'zoo.system.buckets.tides', toShard: '%s',
                 min: {'meta.site': 2, 'control.min.t': {$minKey: 1}},
                 max: {'meta.site': {$maxKey: 1}, 'control.min.t': {$maxKey: 1}}}""".formatted(second));
        admin("{shardCollection: 'zoo.winds', key: {m: 'hashed'}, %s}".formatted(series));
        for (String name : List.of("weather", "tides", "winds")) {
            insert(name, 40, Menagerie::measurement);
        }
    }

    private static String measurement(int number) {
        return "{t: {$date: %d}, m: {site: %d}, v: %d}"
                .formatted(System.currentTimeMillis() - number * DAY_MS / 10, number % 4, number);
    }

    private void insert(String name, int count, IntFunction<String> document) {
        insert(client, DB, name, count, document);
    }

    private void run(String command) {
        run(client, DB, command);
    }

    private void admin(String command) {
        run(client, "admin", command);
    }
}
