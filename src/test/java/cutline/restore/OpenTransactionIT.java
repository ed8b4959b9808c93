package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OpenTransactionIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aClientsAbandonedTransactionDoesNotHoldUpTheWriteBlock() {
        // The server would let it live for an hour, which is longer than the command may take.
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2)
                .members(1)
                .mongodArguments("--setParameter", "transactionLifetimeLimitSeconds=3600"));
        MongoClient client = sandbox.cluster().client();
        MongoCollection<Document> orders = client.getDatabase("shop").getCollection("orders");
        orders.insertOne(new Document("_id", 1));
        sandbox.init();
        sandbox.cli().json("backup");
        Restoring cluster = new Restoring(sandbox);
        Snapshot good = cluster.remember();
        orders.insertOne(new Document("_id", 2));

        try (ClientSession session = client.startSession()) {
            session.startTransaction();
            orders.insertOne(session, new Document("_id", 3));

            cluster.restore(good);

            assertThatThrownBy(session::commitTransaction).isInstanceOf(MongoException.class);
        }
        assertThat(cluster.judge().compare(good)).isEmpty();
    }
}
