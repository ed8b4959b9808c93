package cutline.restore.route;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import cutline.base.SystemClock;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.LiveCatalog;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The write block comes through although some transaction is always between its prepare and its decision. */
class BlockingUnderLoadIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int CLIENTS = 24;
    private static final int ROUNDS = 4;
    private static final int COMMITS_BEFORE_A_BLOCK = 100;

    private final AtomicInteger commits = new AtomicInteger();
    private volatile boolean running = true;

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void crossShardTransactionsDoNotLockTheClusterUp(String version) {
        LocalCluster servers =
                LAB.cluster(ClusterSpec.sharded(3).members(1).version(version).keyFile());
        List<String> databases = List.of("bank", "shop");
        databases.forEach(
                db -> servers.admin(Document.parse("{shardCollection: '%s.c', key: {_id: 'hashed'}}".formatted(db))));
        Cluster cluster = LAB.closing(Cluster.connect(asAgent(servers)));
        MongoTarget target =
                new MongoTarget(new Hosts(cluster, cluster.connector().hosts(), () -> {}));
        for (int i = 0; i < CLIENTS; i++) {
            String db = databases.get(i % databases.size());
            Thread.startVirtualThread(() -> commitForEver(servers.client(), db));
        }
        try {
            for (int round = 0; round < ROUNDS; round++) {
                commits.set(0);
                Await.until("transactions to commit", () -> commits.get() > COMMITS_BEFORE_A_BLOCK);
                long start = System.nanoTime();

                if (round % 2 == 1) { // As if an earlier leader had asked, with nobody to make way, and died.
                    Thread.startVirtualThread(
                            () -> servers.admin(Document.parse("{setUserWriteBlockMode: 1, global: true}")));
                    new SystemClock().sleep(Duration.ofSeconds(1));
                }

                assertThat(CompletableFuture.runAsync(
                                () -> target.blockWrites(true, UUID.randomUUID()), Thread::startVirtualThread))
                        .succeedsWithin(Duration.ofMinutes(1));

                System.out.println("blocking on " + version + " took " + Duration.ofNanos(System.nanoTime() - start));
                assertThat(target.writesBlocked()).isTrue();
                target.blockWrites(false, UUID.randomUUID());
            }
        } finally {
            running = false;
        }
    }

    /** A fenced command needs the same lock as the block. */
    @Test
    void fencedCommandsComeThroughAsWell() {
        LocalCluster servers = LAB.cluster(ClusterSpec.sharded(2).members(1));
        servers.admin(Document.parse("{shardCollection: 'bank.c', key: {_id: 'hashed'}}"));
        servers.client().getDatabase("bank").getCollection("c").createIndex(new Document("a", 1));
        Cluster cluster = LAB.closing(Cluster.connect(new ConnectionString(servers.uri())));
        Hosts hosts = new Hosts(cluster, cluster.connector().hosts(), () -> {});
        Endpoint shard = hosts.dataGroups().getFirst();
        Name name = new Name("bank", "c");
        Indexes indexes = new Indexes(shard, name, LiveCatalog.uuid(shard, name).orElseThrow());
        for (int i = 0; i < CLIENTS; i++) {
            Thread.startVirtualThread(() -> commitForEver(servers.client(), "bank"));
        }
        try {
            for (int round = 0; round < ROUNDS * 2; round++) {
                commits.set(0);
                Await.until("transactions to commit", () -> commits.get() > COMMITS_BEFORE_A_BLOCK);
                long start = System.nanoTime();
                boolean hidden = round % 2 == 0;

                indexes.hide(hosts.fence(), List.of("a_1"), hidden);

                System.out.println("a fenced command took " + Duration.ofNanos(System.nanoTime() - start));
                assertThat(indexes.list())
                        .filteredOn(index -> index.containsKey("hidden"))
                        .hasSize(hidden ? 1 : 0);
            }
        } finally {
            running = false;
        }
    }

    /** A user with the restore role and no more, on the config group and on each shard. */
    private static ConnectionString asAgent(LocalCluster servers) {
        String router = servers.routers().getFirst().address();
        LAB.cli()
                .with("CUTLINE_CLUSTER", "mongodb://sandbox:" + Folders.read(servers.keyFile()) + "@" + router)
                .with("CUTLINE_PASSWORD", "secret")
                .run("roles", "--user", "agent", "--key-file", servers.keyFile().toString())
                .succeeded();
        return new ConnectionString("mongodb://agent:secret@" + router);
    }

    private void commitForEver(MongoClient client, String db) {
        MongoCollection<Document> collection = client.getDatabase(db).getCollection("c");
        while (running) {
            try (ClientSession session = client.startSession()) {
                session.startTransaction();
                collection.insertMany(
                        session,
                        IntStream.range(0, 3).mapToObj(_ -> new Document()).toList());
                session.commitTransaction();
                commits.incrementAndGet();
            } catch (MongoException refused) {
                // As an application would, it tries again.
            }
        }
    }
}
