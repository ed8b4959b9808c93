package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import cutline.restore.Wiretap.Sent;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every change that a restore has sent, to a member or a router, arrives once more after its success, when clients have
 * changed all the same things again. Index builds and the write block are sent only once; {@link FrozenSenderIT} has those.
 */
class RepeatedCommandsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Set<String> CHANGES = Set.of(
            "applyOps",
            "collMod",
            "dropIndexes",
            "create",
            "drop",
            "renameCollection",
            "setAllowMigrations",
            "insert",
            "update",
            "delete",
            "createRole",
            "updateRole",
            "dropRole",
            "enableSharding");

    private Restoring cluster;
    private boolean sharded;

    @Test
    void nothingChangesOnShards() throws IOException {
        check(ClusterSpec.sharded(2));
    }

    @Test
    void nothingChangesOnAReplicaSetOf70WithoutLogins() throws IOException {
        check(ClusterSpec.replicaSet().version("7.0.34").withoutLogins());
    }

    @Tag("soak")
    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.3.7"})
    void nothingChangesOnShardsOfOtherVersions(String version) throws IOException {
        check(ClusterSpec.sharded(2).version(version));
    }

    private void check(ClusterSpec spec) throws IOException {
        Sandbox sandbox = LAB.sandboxWithoutAgents(spec.members(1));
        sharded = !sandbox.cluster().routers().isEmpty();
        if (sharded) {
            sandbox.cluster().setAgentsLevel(Access.ACCOUNTS);
        }
        Wiretap wiretap = new Wiretap(LAB, sandbox);
        cluster = new Restoring(sandbox);
        create();
        sandbox.init();
        sandbox.cli().json("backup");
        Snapshot good = cluster.remember();
        Snapshot accounts = cluster.judge().accounts();
        moveOn();

        for (String options : List.of("--method rewind --users", "--method load", "--method rewind --only shop")) {
            String command = "restore --yes --time " + ClusterTime.of(good.time()) + " " + options;
            List<Sent> sent = wiretap.record(
                    RepeatedCommandsIT::isChange,
                    () -> sandbox.cli()
                            .run(command.replace(sharded ? "\0" : " --users", "")
                                    .split(" "))
                            .succeeded());
            cluster.assertHolds(good);
            if (options.endsWith("--users") && sharded) {
                assertThat(accounts.differencesTo(cluster.judge().accounts())).isEmpty();
            }
            moveOn();
            Snapshot later = cluster.judge().now();
            Snapshot laterAccounts = cluster.judge().accounts();
            String routing = routing();

            assertThat(sent).hasSizeGreaterThan(10);
            sent.forEach(RepeatedCommandsIT::deliver);

            assertThat(later.differencesTo(cluster.judge().now(name -> !name.contains("cutline.staging"))))
                    .as(options)
                    .isEmpty();
            assertThat(laterAccounts.differencesTo(cluster.judge().accounts())).isEmpty();
            assertThat(routing()).isEqualTo(routing);
            // The next restore must not be handed a collection that only looks like the one of that time.
            good = startOver();
        }
    }

    private Snapshot startOver() {
        run("{dropDatabase: 1}");
        create();
        Snapshot good = cluster.remember();
        moveOn();
        return good;
    }

    private void create() {
        if (sharded) {
            admin("{addShardToZone: '%s', zone: 'eu'}"
                    .formatted(cluster.sandbox().cluster().shard(0).name()));
            admin("{shardCollection: 'shop.orders', key: {_id: 'hashed'}}");
            admin("{shardCollection: 'shop.zoned', key: {n: 1}}");
            admin("{updateZoneKeyRange: 'shop.zoned', min: {n: 0}, max: {n: 10}, zone: 'eu'}");
            run("{dropAllUsersFromDatabase: 1}");
            run("{dropAllRolesFromDatabase: 1}");
            run("{createRole: 'clerk', privileges: [], roles: ['read']}");
            run("{createUser: 'ann', pwd: 'secret', roles: ['clerk']}");
        }
        Menagerie.insert(cluster.client(), "shop", "orders", 20, i -> "{_id: %d, code: %d}".formatted(i, i));
        run("{createIndexes: 'orders', indexes: [{key: {at: 1}, name: 'at', expireAfterSeconds: 3600},"
                + " {key: {code: 1}, name: 'code'}]}");
        run("{create: 'readings', timeseries: {timeField: 'at'}, expireAfterSeconds: 3600}");
        run("{createIndexes: 'readings', indexes: [{key: {heat: 1}, name: 'heat'}]}");
        run("{create: 'notes'}");
        run("{create: 'recent', viewOn: 'orders', pipeline: [{$limit: 1}]}");
        run("{create: 'french', viewOn: 'notes', pipeline: [], collation: {locale: 'fr'}}");
        run("{insert: 'system.js', documents: [{_id: 'f', value: 1}]}");
    }

    /** What a restore takes back. Clients do just the same again afterwards. */
    private void moveOn() {
        run("{update: 'orders', updates: [{q: {}, u: {$inc: {code: 100}}, multi: true}]}");
        run("{collMod: 'orders', index: {name: 'at', expireAfterSeconds: 31536000}}");
        run("{collMod: 'orders', index: {name: 'code', hidden: true}}");
        run("{createIndexes: 'orders', indexes: [{key: {extra: 1}, name: 'extra'}]}");
        run("{collMod: 'readings', expireAfterSeconds: 31536000}");
        run("{collMod: 'readings', index: {name: 'heat', hidden: true}}");
        run("{create: 'later', timeseries: {timeField: 'at'}}");
        run("{collMod: 'recent', viewOn: 'orders', pipeline: [{$limit: 2}]}");
        run("{drop: 'french'}");
        run("{create: 'surplus', viewOn: 'orders', pipeline: []}");
        admin("{renameCollection: 'shop.notes', to: 'shop.memos'}");
        run(
                "{update: 'system.js', updates: [{q: {_id: 'f'}, u: {value: 2}}, {q: {_id: 'g'}, u: {value: 3}, upsert: true}]}");
        if (sharded) {
            admin("{updateZoneKeyRange: 'shop.zoned', min: {n: 0}, max: {n: 10}, zone: null}");
            admin("{updateZoneKeyRange: 'shop.zoned', min: {n: 5}, max: {n: 15}, zone: 'eu'}");
            admin("{configureCollectionBalancing: 'shop.zoned', chunkSize: 7}");
            run("{updateRole: 'clerk', roles: ['readWrite']}");
            run("{updateUser: 'ann', roles: ['read']}");
        }
    }

    private String routing() {
        return sharded
                ? List.of("collections", "tags").stream()
                        .flatMap(table -> cluster.config(table).stream())
                        .map(BsonDocument::toJson)
                        .filter(row -> row.contains("\"shop.") && !row.contains("cutline.staging"))
                        .sorted()
                        .toList()
                        .toString()
                : "";
    }

    /** Transactions have a fence of their own, and the control tables compare versions. */
    private static boolean isChange(BsonDocument command) {
        return CHANGES.contains(command.getFirstKey())
                && !command.containsKey("txnNumber")
                && !(Fields.text(command, "$db").equals("admin")
                        && command.isString(command.getFirstKey())
                        && Fields.text(command, command.getFirstKey()).startsWith("cutline."));
    }

    private static void deliver(Sent sent) {
        BsonDocument command = sent.command();
        String db = Fields.text(command, "$db");
        command.keySet().removeAll(List.of("$db", "lsid", "$clusterTime", "$readPreference"));
        try (MongoClient agent = MongoClients.create(sent.server().uri())) {
            agent.getDatabase(db).runCommand(command);
        } catch (MongoCommandException refused) {
            assertThat(refused.getErrorCodeName()).as(command.toJson()).isNotEqualTo("Unauthorized");
        }
    }

    private void run(String command) {
        assertThat(Menagerie.run(cluster.client(), "shop", command)).doesNotContainKey("writeErrors");
    }

    private void admin(String command) {
        Menagerie.run(cluster.client(), "admin", command);
    }
}
