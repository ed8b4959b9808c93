package cutline.restore;

import static cutline.kit.Reconfiguration.rejoin;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import com.mongodb.ConnectionString;
import com.mongodb.client.MongoClient;
import cutline.base.Refused;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import cutline.restore.staging.OpenFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Collections;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A load into a shard whose secondaries are not like its primary. */
class UnequalMembersIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static Node indexless;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(1).members(3));
        ReplicaSet set = sandbox.cluster().shard(0);
        indexless = set.secondaries().getLast();
        Rewinding db = Rewinding.in(sandbox, "sharded");
        db.admin("{shardCollection: 'sharded.orders', key: {_id: 1}}");
        db.insert("orders", 1, _ -> "{}");
        rejoin(set, indexless, "{hidden: true, priority: 0, buildIndexes: false}");
        Rewinding.backedUp(sandbox);
    }

    @Test
    void indexesAreBuiltBesideAVoterThatBuildsNone() {
        Rewinding db = Rewinding.in(sandbox, "indexed");
        db.insert("orders", 5, i -> "{n: %d, pad: '%s'}".formatted(i, "x".repeat(1 << 20)));
        db.run("{createIndexes: 'orders', indexes: [{key: {n: 1}, name: 'n'}], commitQuorum: 2}");
        Snapshot good = db.remember();
        db.delete("orders", "{}");

        db.restoring().restore(good, "--only", "indexed");

        db.restoring().assertHolds(good);
    }

    @Test
    void aShardedCollectionIsRefusedByTheVotersName() {
        Attempts.assertRefused(loadSharded(), indexless.address(), "votes: 0", "No live data was changed");
    }

    @Test
    @ExpectedFailure("a sharded collection cannot be loaded while a voting member builds no indexes")
    void aShardedCollectionIsLoadedToo() {
        Cli.Result load = Given.value(UnequalMembersIT::loadSharded);

        Verify.verify(load.status() == 0 || load.toString().contains("votes: 0"), "%s", load);
        assertThat(load.status()).isZero();
    }

    /** Release 0.1.0 could copy such a member. Dropping the one index that gives it away makes the same catalog. */
    @Test
    void aTimeWhoseImageLacksTheServersOwnIndexesIsRestoredOnlyAsACopy() {
        MongoClient primary = sandbox.cluster().shard(0).primary().client();
        assertThat(Menagerie.collection(indexless.client(), "admin", "system.users")
                        .listIndexes())
                .hasSize(1);
        Rewinding db = Rewinding.in(sandbox, "bare");
        db.insert("orders", 1, _ -> "{}");
        Menagerie.run(primary, "admin", "{dropIndexes: 'system.users', index: 'user_1_db_1'}");
        Snapshot bare = db.remember();
        Menagerie.run(primary, "admin", """
                {createIndexes: 'system.users', commitQuorum: 2,
                 indexes: [{key: {user: 1, db: 1}, name: 'user_1_db_1', unique: true}]}""");

        Attempts.assertRefused(db.restoring().attempt(bare, "--only", "bare"), "buildIndexes: false");
        db.restoring().restore(bare, "--only", "bare.orders", "--as", "bare.copy");
    }

    /** What stops {@code shardCollection}: a shard sends this whenever it stores a collection's ranges. */
    @Test
    void theServerRefusesItsDefaultQuorumEvenForAnIndexThatExists() {
        MongoClient primary = sandbox.cluster().shard(0).primary().client();
        String create = "{createIndexes: 'cached', indexes: [{key: {lastmod: 1}, name: 'lastmod_1'}]%s}";
        Rewinding.in(sandbox, "quorum");
        Menagerie.run(primary, "quorum", create.formatted(", commitQuorum: 2"));

        assertThatThrownBy(() -> Menagerie.run(primary, "quorum", create.formatted("")))
                .hasMessageContaining("UnsatisfiableCommitQuorum");
    }

    private static Cli.Result loadSharded() {
        Restoring cluster = new Restoring(sandbox);
        return cluster.attempt(cluster.remember(), "--only", "sharded");
    }

    /** Its limit is the primary's, but idle connections have taken more of it. */
    @Test
    void aLoadIsRefusedIfOnlyASecondaryCannotOpenItsFiles() throws IOException {
        Rewinding.in(sandbox, "files");
        Node primary = sandbox.cluster().shard(0).primary();
        long limit = primary.admin(new Document("hostInfo", 1))
                .get("extra", Document.class)
                .get("maxOpenFiles", Number.class)
                .longValue();
        List<BsonDocument> indexes =
                Collections.nCopies(Math.toIntExact(limit - openOn(primary) - 300), new BsonDocument());
        CollectionAt source =
                new CollectionAt("files", "orders", new BsonDocument(), indexes, List.of(), null, List.of());
        Cluster cluster = LAB.closing(
                Cluster.connect(new ConnectionString(sandbox.cluster().uri())));
        OpenFiles files = new OpenFiles(new Hosts(cluster, cluster.connector().hosts(), () -> {}));
        long wanted = openOn(primary) + 200;
        for (long open = openOn(indexless); open < wanted; open++) {
            LAB.closing(new Socket(InetAddress.getLoopbackAddress(), indexless.port()));
        }
        Await.until("the connections", () -> openOn(indexless) > wanted - 50);

        assertThatThrownBy(() ->
                        files.requireRoomFor(List.of(new Planned(new Name("files", "orders"), source, List.of()))))
                .isInstanceOf(Refused.class)
                .hasMessageContainingAll(":" + indexless.port(), "limit on open files");
    }

    private static long openOn(Node member) {
        Document status = member.admin(new Document("serverStatus", 1));
        return status.getEmbedded(List.of("wiredTiger", "connection", "files currently open"), Number.class)
                        .longValue()
                + status.getEmbedded(List.of("connections", "current"), Number.class)
                        .longValue();
    }
}
