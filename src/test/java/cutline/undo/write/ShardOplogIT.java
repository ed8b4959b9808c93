package cutline.undo.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.restore.fence.Hosts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ShardOplogIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String HOLE = "hangAfterReservingPrepareTimestamp";

    private final LocalCluster local =
            LAB.cluster(ClusterSpec.replicaSet().members(1).withoutLogins().testCommands());
    private final Node member = local.config().primary();

    @Test
    void theStartIncludesAPrepareThatHasItsTimeAndIsNotYetWritten() {
        Cluster cluster = LAB.closing(Cluster.connect(new ConnectionString(local.uri())));
        Endpoint primary = new Hosts(cluster, List.of(), () -> {}).leading();
        MongoDatabase shop = local.client().getDatabase("shop");
        shop.createCollection("orders");
        ClientSession session = LAB.closing(local.client().startSession());
        session.startTransaction();
        shop.getCollection("orders").insertOne(session, new Document());

        long hits = setHole("alwaysOn").get("count", Number.class).longValue();
        CompletableFuture<Document> prepared = CompletableFuture.supplyAsync(
                () -> local.client()
                        .getDatabase("admin")
                        .runCommand(
                                session,
                                Fields.of("prepareTransaction", 1, "writeConcern", Fields.of("w", "majority"))),
                Thread::startVirtualThread);
        member.admin(new Document("waitForFailPoint", HOLE)
                .append("timesEntered", hits + 1)
                .append("maxTimeMS", 90_000));
        CompletableFuture<ClusterTime> start =
                CompletableFuture.supplyAsync(() -> ShardOplog.start(primary), Thread::startVirtualThread);
        Await.until("the start to be chosen, or to wait", () -> start.isDone() || isReadingOplog());
        setHole("off");

        assertThat(start.join())
                .isEqualTo(ClusterTime.of(prepared.join().get("prepareTimestamp", BsonTimestamp.class)));
    }

    private Document setHole(String mode) {
        return member.admin(new Document("configureFailPoint", HOLE).append("mode", mode));
    }

    private boolean isReadingOplog() {
        return !member.admin(new Document("currentOp", 1).append("command.find", "oplog.rs"))
                .getList("inprog", Document.class)
                .isEmpty();
    }
}
