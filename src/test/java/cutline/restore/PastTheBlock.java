package cutline.restore;

import com.mongodb.client.MongoClient;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster that is backed up, and a client whom the write block does not stop. */
abstract class PastTheBlock {
    @RegisterExtension
    static final Lab LAB = new Lab();

    static final Map<String, UUID> UUIDS = new HashMap<>();

    static Sandbox sandbox;
    static Restoring cluster;
    static Snapshot good;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(
                ClusterSpec.sharded(1).members(1).testCommands().oplogMb(8).mongodArguments("--syncdelay=1"));
        cluster = new Restoring(sandbox);
        run("shop", "{insert: 'notes', documents: [{_id: 1}]}");
        run("shop", "{createIndexes: 'notes', indexes: [{key: {at: 1}, name: 'at'}]}");
        run("shop", "{create: 'sessions', clusteredIndex: {key: {_id: 1}, unique: true}, expireAfterSeconds: 9999}");
        run("shop", "{create: 'visits', timeseries: {timeField: 't', metaField: 'm'}}");
        run("shop", "{create: 'open', viewOn: 'notes', pipeline: [], collation: {locale: 'fr'}}");
        run("shop", "{insert: 'system.js', documents: [{_id: 'one', value: 1}]}");
        run("shop", "{create: 'recent', capped: true, size: 4096, max: 5}");
        run("admin", "{shardCollection: 'shop.orders', key: {a: 1}}");
        run("shop", "{createIndexes: 'orders', indexes: [{key: {a: 1, b: 1}, name: 'wider'}]}");
        sandbox.init();
        sandbox.cli().json("backup");
        good = cluster.remember();
        List.of("notes", "recent", "system.buckets.visits")
                .forEach(name ->
                        UUIDS.put(name.replace("system.buckets.", ""), new Rewinding(sandbox, "shop").uuid(name)));
    }

    static MongoClient shard() {
        return sandbox.cluster().shard(0).primary().client();
    }

    static String[] restore(String method, Snapshot to) {
        String time = ClusterTime.of(to.time()).toString();
        return new String[] {"restore", "--yes", "--json", "--method", method, "--time", time};
    }

    static BsonDocument run(String db, String command) {
        return Menagerie.run(cluster.client(), db, command);
    }
}
