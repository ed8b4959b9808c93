package cutline.restore;

import com.mongodb.client.MongoClient;
import java.util.function.IntFunction;

/** Definitions that few clusters have, and that a restore must not stumble over. */
record Rarities(MongoClient client) {
    static final String DB = "rare";

    void create() {
        shardKeys();
        timeSeries();
        run("{create: 'packed', storageEngine: {wiredTiger: {configString: 'block_compressor=zstd'}}}");
        insert("packed", 3, i -> "{_id: %d, a: 1}".formatted(i));
        run("{createIndexes: 'packed', indexes: [{key: {a: 1.0}, name: 'old', v: 1, background: true, sparse: 1}]}");
        insert("n".repeat(230), 1, _ -> "{}");
        run("{create: 'shrunk', capped: true, size: 100000}");
        insert("shrunk", 50, i -> "{_id: %d, pad: '%s'}".formatted(-i, "z".repeat(200)));
        run("{collMod: 'shrunk', cappedSize: 4096, cappedMax: 5}");
        run("{create: 'ring', clusteredIndex: {key: {_id: 1}, unique: true}, collation: {locale: 'de'}}");
        run("{convertToCapped: 'ring', size: 4096}");
        insert("ring", 6, i -> "{_id: '%s'}".formatted("zaYbXc".charAt(i)));
    }

    private void shardKeys() {
        admin("{shardCollection: 'rare.compound', key: {a: 1, b: 'hashed'}}");
        admin("{shardCollection: 'rare.bare', key: {a: 'hashed'}}");
        run("{dropIndexes: 'bare', index: 'a_hashed'}");
        admin("{shardCollection: 'rare.refined', key: {a: 1}}");
        run("{createIndexes: 'refined', indexes: [{key: {a: 1, b: 1}, name: 'wider', sparse: 0}]}");
        admin("{refineCollectionShardKey: 'rare.refined', key: {a: 1, b: 1}}");
        run("{create: 'clustered', clusteredIndex: {key: {_id: 1}, unique: true}}");
        admin("{shardCollection: 'rare.clustered', key: {_id: 1}}");
        admin("{shardCollection: 'rare.pinned', key: {_id: 1}, unique: true}");
        admin("{setAllowMigrations: 'rare.pinned', allowMigrations: false}");
        for (String name : new String[] {"compound", "bare", "refined", "clustered", "pinned"}) {
            insert(name, 40, i -> i == 0 ? "{_id: 0}" : "{_id: %d, a: %d, b: %d}".formatted(i, i, i));
        }
    }

    private void timeSeries() {
        run("{create: 'eras', timeseries: {timeField: 't', bucketMaxSpanSeconds: 60, bucketRoundingSeconds: 60}}");
        insert("eras", 3, i -> "{t: {$date: {$numberLong: '%d'}}}".formatted((i - 1) * 4_000_000_000_000L));
        run(
                "{create: 'coarser', timeseries: {timeField: 't', metaField: 'm'}, collation: {locale: 'en', strength: 1}}");
        insert("coarser", 5, i -> "{t: {$date: %d}, m: 'a', v: %d}".formatted(System.currentTimeMillis(), i));
        run("{collMod: 'coarser', timeseries: {granularity: 'hours'}}");
        run("{collMod: 'coarser', index: {name: 'm_1_t_1', hidden: true}}");
        run("{createIndexes: 'coarser', indexes: [{key: {t: 1}, name: 'part', expireAfterSeconds: 999999,"
                + " partialFilterExpression: {m: 'b'}}]}");
        admin("{shardCollection: 'rare.by_time', key: {t: 1}, timeseries: {timeField: 't'}}");
        insert("by_time", 2, i -> "{t: {$date: %d}}".formatted(i));
    }

    private void insert(String name, int count, IntFunction<String> document) {
        Menagerie.insert(client, DB, name, count, document);
    }

    private void run(String command) {
        Menagerie.run(client, DB, command);
    }

    private void admin(String command) {
        Menagerie.run(client, "admin", command);
    }
}
