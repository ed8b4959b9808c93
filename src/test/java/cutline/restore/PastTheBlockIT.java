package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.mongodb.client.MongoClient;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that passes the write block, as root does, changes a definition late in the switch, or writes to staging. */
class PastTheBlockIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static Restoring cluster;
    private static Snapshot good;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(1).members(1).testCommands());
        cluster = new Restoring(sandbox);
        run("shop", "{insert: 'notes', documents: [{_id: 1}]}");
        run("shop", "{createIndexes: 'notes', indexes: [{key: {at: 1}, name: 'at'}]}");
        run("shop", "{create: 'sessions', clusteredIndex: {key: {_id: 1}, unique: true}, expireAfterSeconds: 9999}");
        run("shop", "{create: 'visits', timeseries: {timeField: 't', metaField: 'm'}}");
        run("shop", "{create: 'open', viewOn: 'notes', pipeline: [], collation: {locale: 'fr'}}");
        run("shop", "{insert: 'system.js', documents: [{_id: 'one', value: 1}]}");
        sandbox.init();
        sandbox.cli().json("backup");
        good = cluster.remember();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            rewind | shop.notes     | collMod: 'notes', validator: {a: 1}
            rewind | shop.open      | drop: 'open'
            load   | shop.open      | collMod: 'open', viewOn: 'notes', pipeline: [{$limit: 1}]
            load   | shop.extra     | create: 'extra', viewOn: 'notes', pipeline: []
            load   | shop.notes     | collMod: 'notes', index: {name: 'at', hidden: true}
            load   | shop.notes     | collMod: 'notes', index: {name: 'at', expireAfterSeconds: 5}
            load   | shop.visits    | collMod: 'visits', expireAfterSeconds: 5
            load   | shop.visits    | createIndexes: 'visits', indexes: [{key: {t: 1}, name: 'ttl', \
                                          expireAfterSeconds: 5, partialFilterExpression: {m: 1}}]
            load   | shop.system.js | delete: 'system.js', deletes: [{q: {}, limit: 0}]
            """)
    void theRestoreFailsAndAnotherRepairsIt(String method, String name, String command) {
        // The expiry of 'sessions' is the last thing that the switch sets.
        long hits = run(
                        "admin",
                        "{configureFailPoint: 'failCommand', mode: {times: 1}, data: {failCommands: ['collMod'],"
                                + " blockConnection: true, blockTimeMS: 4000, appName: 'cutline'}}")
                .getNumber("count")
                .longValue();
        Cli.Running restore = sandbox.cli().start(restore(method, good));
        run("admin", "{waitForFailPoint: 'failCommand', timesEntered: %d, maxTimeMS: 90000}".formatted(hits + 1));

        Menagerie.run(
                sandbox.cluster().shard(0).primary().client(),
                "shop",
                "{%s, mayBypassWriteBlocking: true}".formatted(command));
        Cli.Result failed = restore.await();
        Cli.Result repair = sandbox.cli().run(restore(method, good));

        assertThat(failed.status()).as(failed.toString()).isOne();
        assertThat(failed.json().getString("reason")).contains("past the write block", name, "mixed state");
        repair.succeeded();
        cluster.assertHolds(good);
    }

    @Test
    void aWriteToStagingWhileARewindRewritesFailsIt() {
        run("depot", "{insert: 'kept', documents: [{_id: 1}]}");
        run("depot", "{insert: 'dropped', documents: [{_id: 1}]}");
        Snapshot whole = cluster.remember();
        run("depot", "{insert: 'kept', documents: [{_id: 2}]}");
        run("depot", "{drop: 'dropped'}");
        MongoClient shard = sandbox.cluster().shard(0).primary().client();
        String trap = "{configureFailPoint: 'failCommand', mode: {times: 1}, data: {failCommands: ['delete'],"
                + " namespace: 'depot.kept', blockConnection: true, blockTimeMS: 4000}}";
        long hits = Menagerie.run(shard, "admin", trap).getNumber("count").longValue();
        Cli.Running restore = sandbox.cli().start(restore("rewind", whole));
        Menagerie.run(
                shard,
                "admin",
                "{waitForFailPoint: 'failCommand', timesEntered: %d, maxTimeMS: 90000}".formatted(hits + 1));

        String staging = Iterables.find(
                shard.getDatabase("depot").listCollectionNames(), name -> name.startsWith("cutline.staging."));
        Menagerie.run(
                shard,
                "depot",
                "{insert: '%s', documents: [{_id: 2}], mayBypassWriteBlocking: true}".formatted(staging));
        Cli.Result failed = restore.await();
        Cli.Result repair = sandbox.cli().run(restore("rewind", whole));

        assertThat(failed.status()).as(failed.toString()).isOne();
        assertThat(failed.json().getString("reason")).contains("past the write block", staging, "mixed state");
        repair.succeeded();
        cluster.assertHolds(whole);
    }

    private static String[] restore(String method, Snapshot to) {
        String time = ClusterTime.of(to.time()).toString();
        return new String[] {"restore", "--yes", "--json", "--method", method, "--time", time};
    }

    private static BsonDocument run(String db, String command) {
        return Menagerie.run(cluster.client(), db, command);
    }
}
