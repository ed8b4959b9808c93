package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.errorprone.annotations.FormatMethod;
import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoCollection;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;

/** A sandbox whose last shard is lost, and the operator's steps. Each shard owns a thousand values of {@code k}. */
record Disaster(Sandbox sandbox) {
    static final String VERSION = System.getenv().getOrDefault("CUTLINE_TEST_MONGODB", ClusterSpec.DEFAULT_VERSION);
    static final int KEYS_A_SHARD = 1000;

    static Disaster in(Lab lab, ClusterSpec spec) {
        Sandbox sandbox = lab.sandbox(spec.version(VERSION).testCommands());
        sandbox.cluster().setAgentsLevel(Access.STANDBY);
        sandbox.init();
        Disaster disaster = new Disaster(sandbox);
        disaster.admin("{balancerStop: 1}");
        disaster.admin(
                "{enableSharding: 'shop', primaryShard: '%s'}",
                disaster.shard(0).name());
        disaster.admin(
                "{enableSharding: 'depot', primaryShard: '%s'}", disaster.lost().name());
        return disaster;
    }

    LocalCluster cluster() {
        return sandbox.cluster();
    }

    ReplicaSet shard(int index) {
        return cluster().shard(index);
    }

    ReplicaSet lost() {
        return cluster().shards().getLast();
    }

    /** With the agents' login, which may read ids. */
    Cli cli() {
        return sandbox.cli().with("CUTLINE_CLUSTER", cluster().uri(Access.RESTORE));
    }

    @FormatMethod
    Document admin(String command, Object... values) {
        return cluster().admin(Document.parse(command.formatted(values)));
    }

    MongoCollection<Document> collection(String namespace) {
        MongoNamespace name = new MongoNamespace(namespace);
        return cluster().client().getDatabase(name.getDatabaseName()).getCollection(name.getCollectionName());
    }

    /** One document for each value of {@code k}, and two ranges on each shard. */
    void spread(String namespace) {
        int shards = cluster().shards().size();
        admin("{shardCollection: '%s', key: {k: 1}}", namespace);
        for (int k = KEYS_A_SHARD / 2; k < shards * KEYS_A_SHARD; k += KEYS_A_SHARD / 2) {
            admin("{split: '%s', middle: {k: %d}}", namespace, k);
        }
        for (int k = 0; k < shards * KEYS_A_SHARD; k += KEYS_A_SHARD / 2) {
            admin(
                    "{moveChunk: '%s', find: {k: %d}, to: '%s', _waitForDelete: true}",
                    namespace, k, shard(k / KEYS_A_SHARD).name());
        }
        collection(namespace)
                .insertMany(IntStream.range(0, shards * KEYS_A_SHARD)
                        .mapToObj(k -> new Document("_id", k).append("k", k).append("tags", List.of(k % 7, "x")))
                        .toList());
    }

    /** The donor keeps its orphans. */
    void move(String namespace, int k, ReplicaSet to) {
        admin("{moveChunk: '%s', find: {k: %d}, to: '%s'}", namespace, k, to.name());
    }

    void awaitSigningKeys() {
        Path keys = sandbox.store().bucketFolder().resolve(LocalStore.PREFIX + "/signing-keys");
        Await.until("the signing keys to be noted", () -> Files.exists(keys));
    }

    /** What it writes from now on is not in the store. */
    void stopLogging() {
        lost().members().forEach(member -> sandbox.agent(member).kill());
    }

    void lose() {
        lost().members().forEach(Node::kill);
        lost().members().forEach(Node::wipe);
    }

    void startEmpty(Node member) {
        member.start();
        startAgent(member);
    }

    void startAgent(Node member) {
        AgentSpec spec =
                AgentSpec.beside(member).with("CUTLINE_CLUSTER", cluster().uri(Access.RESTORE));
        Path key = cluster().keyFile();
        sandbox.startAgent(member, Files.exists(key) ? spec.withArguments("--key-file", key.toString()) : spec);
    }

    Cli.Result rebuild(String... options) {
        return cli().run(ObjectArrays.concat(
                new String[] {"rebuild", "--shard", lost().name(), "--json"}, options, String.class));
    }

    static void failPoint(Node server, String name, String mode, String data) {
        server.admin(Document.parse("{configureFailPoint: '%s', mode: '%s', data: %s}".formatted(name, mode, data)));
    }

    static long count(Node member, String table, String filter) {
        return member.client().getDatabase("config").getCollection(table).countDocuments(Document.parse(filter));
    }

    void requireConsistentMetadata() {
        assertThat(admin("{checkMetadataConsistency: 1, checkIndexes: true}")
                        .get("cursor", Document.class)
                        .getList("firstBatch", Document.class))
                .isEmpty();
    }

    /** The next backup copies nothing, agrees with the cluster, and restores exactly. */
    void requireHistoryGoesOn() {
        Document backup = sandbox.cli().json("backup");
        assertThat(backup.get("bytesRead", Number.class).longValue()).isZero();
        Judge judge = new Judge(cluster().client());
        Snapshot expected = judge.at(Sandbox.time(backup, "time").bson());
        sandbox.cli().run("verify").succeeded();

        collection("depot.later").insertOne(new Document());
        sandbox.cli().json("restore", "--yes", "--method", "load", "--backup", backup.getString("id"));
        assertThat(judge.compare(expected)).isEmpty();
    }
}
