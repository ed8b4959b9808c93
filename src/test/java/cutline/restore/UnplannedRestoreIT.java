package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoClient;
import cutline.archive.Base;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.control.Row;
import cutline.fold.CatalogEntry;
import cutline.kit.Lab;
import cutline.lab.generated.ClusterShape;
import cutline.lab.generated.GeneratedCluster;
import cutline.lab.generated.GeneratedCluster.Part;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A large restore from another store is ordered with no plan, so only each shard's holder looks at its disks. */
class UnplannedRestoreIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final ClusterShape SHAPE = new ClusterShape(1, 2000, 1, ClusterShape.Contents.USUAL, false, false);
    private static final String UNPLANNED = "would take several times as long";
    private static final long AMPLE = 1L << 40;

    @Test
    void tooLittleDiskIsRefusedUnlessALoadFits() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(1).members(2).withoutLogins());
        MongoClient client = sandbox.cluster().client();
        Menagerie.insert(client, "live", "orders", 3, _ -> "{}");
        List<String> databases = client.listDatabaseNames().into(new ArrayList<>());
        Part part;
        ClusterTime end;
        try (ObjectStore store = Stores.open(
                new StoreAddress(LocalStore.BUCKET, "large", sandbox.store().endpoint()))) {
            GeneratedCluster generated = new GeneratedCluster(store);
            part = saidToBeLarge(generated.writePart(SHAPE, 0));
            end = generated.join(List.of(part));
        }
        Node cramped = sandbox.cluster().shard(0).secondaries().getFirst();
        Child agent = sandbox.agent(cramped);

        try (Cluster connection =
                Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
            Control control = connection.control();
            Await.until("the shard's agents to report", () -> agentsThatKnowTheirDisk(control) == 2);
            agent.pause();
            Cli.Result refused = restore(sandbox, control, end, cramped, 1000);

            assertThat(refused.status()).as(refused.toString()).isEqualTo(3);
            assertThat(refused.out() + refused.err())
                    .contains(UNPLANNED, "it needs about", cramped.address(), "1.0 KB free");
            assertThat(client.listDatabaseNames()).containsExactlyInAnyOrderElementsOf(databases);
            assertThat(client.getDatabase("live").getCollection("orders").countDocuments())
                    .isEqualTo(3);

            Cli.Result loaded = restore(sandbox, control, end, cramped, AMPLE).succeeded();

            CatalogEntry restored = SHAPE.collection();
            assertThat(loaded.out() + loaded.err()).contains(UNPLANNED);
            assertThat(client.getDatabase(restored.db())
                            .getCollection(restored.name())
                            .countDocuments())
                    .isEqualTo(part.expected().documents().documents());
        } finally {
            agent.resume();
        }
    }

    /** The command goes by the ledger alone. */
    private static Part saidToBeLarge(Part part) {
        Base base = part.base();
        Base large = new Base(
                base.group(), base.epoch(), base.from(), base.time(), base.manifest(), 2L << 30, base.storedBytes());
        return new Part(part.shape(), large, part.layers(), part.expected());
    }

    private static Cli.Result restore(
            Sandbox sandbox, Control control, ClusterTime time, Node cramped, long freeForALoad) {
        reportDisk(control, cramped, freeForALoad);
        Cli.Running restore = sandbox.cli()
                .start(
                        "restore",
                        "--from=s3://" + LocalStore.BUCKET + "/large",
                        "--endpoint=" + sandbox.store().endpoint(),
                        "--time=" + time,
                        "--yes");
        Await.until("the restore to end", Duration.ofMinutes(5), () -> {
            reportDisk(control, cramped, freeForALoad);
            return restore.result().isDone();
        });
        return restore.await();
    }

    /** It also keeps the heartbeat of that member's frozen agent fresh. */
    private static void reportDisk(Control control, Node member, long freeForALoad) {
        Row<BsonDocument> row = control.table().get("agent/" + member.address()).orElseThrow();
        BsonDocument heartbeat = RawDocument.of(row.value()).decode();
        BsonDocument abilities = heartbeat.getDocument("abilities");
        abilities.getDocument("files").put("freeBytes", new BsonInt64(1000));
        abilities.getDocument("disk").put("freeBytes", new BsonInt64(freeForALoad));
        if (control.table().replace(row, heartbeat).isEmpty()) {
            reportDisk(control, member, freeForALoad); // Its last own heartbeat was under way.
        }
    }

    private static long agentsThatKnowTheirDisk(Control control) {
        return LiveAgents.of(control).all().stream()
                .filter(agent -> agent.disk().isPresent() && agent.whyNoFiles().isEmpty())
                .filter(agent -> !agent.group().leads())
                .count();
    }
}
