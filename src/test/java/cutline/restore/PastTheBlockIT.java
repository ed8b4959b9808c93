package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.lab.sandbox.Cli;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that passes the write block, as root does, changes a definition late in the switch, or writes to staging. */
class PastTheBlockIT extends PastTheBlock {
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
            load   | shop.orders    | refineCollectionShardKey: 'shop.orders', key: {a: 1, b: 1}
            """)
    void theRestoreFailsAndAnotherRepairsIt(String method, String name, String command) {
        // So that either route renames a collection, and then sets an expiry on the shard under a token.
        run("shop", "{drop: 'orders'}");
        run("shop", "{collMod: 'sessions', expireAfterSeconds: 8888}");
        Cli.Running restore;
        long hits;
        try (Trap rename = Trap.on(cluster.client(), "renameCollection")) {
            restore = sandbox.cli().start(restore(method, good));
            rename.awaitHits(1);
            // Dropping that token is the last thing that the switch does before its proof.
            hits = Menagerie.run(
                            shard(),
                            "admin",
                            "{configureFailPoint: 'failCommand', mode: {times: 1}, data: {failCommands: ['drop'],"
                                    + " blockConnection: true, blockTimeMS: 4000, appName: 'cutline'}}")
                    .getNumber("count")
                    .longValue();
        }
        Menagerie.run(
                shard(),
                "admin",
                "{waitForFailPoint: 'failCommand', timesEntered: %d, maxTimeMS: 90000}".formatted(hits + 1));

        if (command.startsWith("refineCollectionShardKey")) {
            try (MongoClient root = MongoClients.create(sandbox.cluster().administratorUri())) {
                Menagerie.run(root, "admin", "{" + command + "}");
            }
        } else {
            Menagerie.run(shard(), "shop", "{%s, mayBypassWriteBlocking: true}".formatted(command));
        }
        Cli.Result failed = restore.await();
        Cli.Result repair = sandbox.cli().run(restore(method, good));

        assertThat(failed.status()).as(failed.toString()).isOne();
        assertThat(failed.json().getString("reason")).contains("past the write block", name, "mixed state");
        repair.succeeded();
        cluster.assertHolds(good);
    }
}
