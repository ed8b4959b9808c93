package cutline.fault;

import static cutline.fault.Drill.OTHER_SHARD;
import static cutline.fault.Drill.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.control.Holder;
import cutline.control.Lease;
import cutline.kit.Lab;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Node;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.bson.BsonValue;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PreparedTransactionIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int PAYMENTS = 20;

    @Test
    void oneThatIsPreparedBeforeTheLogBeginsAndOutlivesItsHoldersIsInTheBackup() throws Exception {
        Drill drill = Drill.start(LAB);
        drill.cluster.admin(Document.parse("{shardCollection: 'bank.payments', key: {_id: 'hashed'}}"));
        MongoCollection<Document> payments = drill.client().getDatabase("bank").getCollection("payments");
        List<Node> primaries =
                List.of(drill.cluster.shard(0).primary(), drill.cluster.shard(1).primary());
        primaries.forEach(primary -> holdDecisions(primary, "alwaysOn"));
        CompletableFuture<Void> transaction = CompletableFuture.runAsync(() -> pay(drill, payments));
        primaries.forEach(primary -> Await.until("the prepare", () -> hasPreparedPayments(primary)));

        String backup = drill.startBackup();
        for (String group : List.of(SHARD, OTHER_SHARD)) {
            Holder holder = drill.holder(Lease.LOG, group);
            Drill.sleepUntil(Instant.now().plusSeconds(3));
            drill.agent(holder).stop();
            drill.holderAfter(Lease.LOG, group, holder.token());
        }
        assertThat(drill.hasEnded(backup)).isFalse();
        primaries.forEach(primary -> holdDecisions(primary, "off"));
        transaction.join();

        drill.requireExact(backup);
        assertThat(payments.countDocuments()).isEqualTo(PAYMENTS);
        assertThat(drill.cli().run("events").out()).doesNotContain("gap");
    }

    /** MongoDB makes only a cursor's first batch wait for a prepared transaction. Later ones read past it. */
    @Test
    void oneThatStaysUndecidedWhileItsDocumentsAreCopiedIsInTheBackup() throws Exception {
        Drill drill = Drill.start(LAB);
        MongoCollection<Document> shipments =
                drill.client().getDatabase(Tollmere.DATABASE).getCollection(Tollmere.SHIPMENTS);
        List<BsonValue> scattered = IntStream.range(1, PAYMENTS)
                .mapToObj(i -> Drill.DATA.shipmentId((long) i * Drill.DATA.shipments() / PAYMENTS - 1))
                .toList();
        String backup = drill.startSlowBackup();
        drill.awaitHalfCopied(backup, SHARD);
        List<Node> primaries =
                List.of(drill.cluster.shard(0).primary(), drill.cluster.shard(1).primary());
        primaries.forEach(primary -> holdDecisions(primary, "alwaysOn"));
        CompletableFuture<Void> transaction = CompletableFuture.runAsync(() -> {
            try (ClientSession session = drill.client().startSession()) {
                session.withTransaction(
                        () -> shipments.updateMany(session, Filters.in("_id", scattered), Updates.set("paid", true)));
            }
        });

        for (String group : List.of(SHARD, OTHER_SHARD)) {
            Await.until(
                    "the copy of " + group,
                    () -> drill.lease(backup, group)
                            .filter(lease -> lease.state() == Lease.State.DONE)
                            .isPresent());
        }
        primaries.forEach(primary -> holdDecisions(primary, "off"));
        transaction.join();

        drill.requireExact(backup);
        assertThat(shipments.countDocuments(Filters.eq("paid", true))).isEqualTo(scattered.size());
    }

    private static void pay(Drill drill, MongoCollection<Document> payments) {
        try (ClientSession session = drill.client().startSession()) {
            session.withTransaction(() -> payments.insertMany(
                    session,
                    IntStream.range(0, PAYMENTS)
                            .mapToObj(id -> new Document("_id", id))
                            .toList()));
        }
    }

    private static void holdDecisions(Node primary, String mode) {
        primary.admin(new Document("configureFailPoint", "hangBeforeWritingDecision").append("mode", mode));
    }

    private static boolean hasPreparedPayments(Node primary) {
        Document prepare = Document.parse("{'o.prepare': true, 'o.applyOps.ns': 'bank.payments'}");
        return primary.client().getDatabase("local").getCollection("oplog.rs").countDocuments(prepare) > 0;
    }
}
