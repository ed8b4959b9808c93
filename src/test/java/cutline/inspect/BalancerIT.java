package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoClient;
import com.mongodb.client.model.Filters;
import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.function.BooleanSupplier;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What agents store equals the router's snapshots while the balancer fills a new shard and then drains it again. */
class BalancerIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Tollmere DATA = Tollmere.of(5, 20_000);
    private static final int CHUNKS_ON_THE_NEW_SHARD = 3;

    private Sandbox sandbox;
    private MongoClient client;

    @Test
    @Timeout(400)
    void theFoldFollowsTheBalancer() {
        sandbox = LAB.sandbox(
                ClusterSpec.sharded(2).members(1).mongodArguments("--setParameter=orphanCleanupDelaySecs=1"));
        client = sandbox.cluster().client();
        Seeder.seed(client, DATA);
        client.getDatabase("config")
                .getCollection("settings")
                .insertOne(Document.parse("{_id: 'chunksize', value: 1}"));
        sandbox.init();
        sandbox.cli().json("backup");
        try (Traffic traffic = Traffic.start(client, DATA, TrafficSpec.atRate(7, 100))) {
            String added = sandbox.cluster().addShard().name();
            sandbox.startAgents(AgentSpec::beside);
            sandbox.cluster().admin(new Document("balancerStart", 1));
            compareUntil(() ->
                    client.getDatabase("config").getCollection("chunks").countDocuments(Filters.eq("shard", added))
                            >= CHUNKS_ON_THE_NEW_SHARD);
            compareUntil(() -> sandbox.cluster()
                    .admin(new Document("removeShard", added))
                    .getString("state")
                    .equals("completed"));
            assertThat(traffic.writes()).isPositive();
        }
        assertThat(sandbox.cli().json("list").getList("restorable", Document.class))
                .as("the only gap is before the new shard's image")
                .hasSizeBetween(1, 2);
    }

    /** Once more after {@code done} holds. */
    private void compareUntil(BooleanSupplier done) {
        try (ObjectStore store = Stores.open(StoreAddress.parse(
                        sandbox.store().url(), sandbox.store().endpoint()));
                Cluster cluster =
                        Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
            for (boolean last = false; !last; ) {
                last = done.getAsBoolean();
                ClusterTime now = ClusterTime.of(new Judge(client).time());
                // Not awaitRestorable: the seconds before a new shard's first image never are.
                Await.until(
                        "the store to pass " + now,
                        () -> new Archive(store)
                                .view()
                                .window()
                                .spans()
                                .getLast()
                                .to()
                                .isAfter(now));
                LiveComparison.Result result = new LiveComparison(
                                new Archive(store), cluster.config(), new SystemClock(), LiveComparison.PIECE_BYTES)
                        .run(_ -> {});
                assertThat(result.differences()).isEmpty();
                assertThat(result.skipped()).isEmpty();
                assertThat(result.documents()).isGreaterThan(20_000);
            }
        }
    }
}
