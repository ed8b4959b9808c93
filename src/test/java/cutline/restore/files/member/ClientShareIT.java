package cutline.restore.files.member;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoDatabase;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.mongo.Connector;
import cutline.mongo.Server;
import cutline.past.Name;
import java.util.List;
import java.util.UUID;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ClientShareIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void writesToStagingAndToCutlinesTablesAreNotThoseOfClients() {
        Node node = LAB.cluster(ClusterSpec.replicaSet().members(1)).config().primary();
        MongoDatabase shop = node.client().getDatabase("shop");
        Name staging = new Name("shop", "orders").staging("restore", UUID.randomUUID());
        try (Connector connector = new Connector(new ConnectionString(node.uri()))) {
            Server member = connector.direct(node.address());
            for (int i = 0; i < 50; i++) {
                shop.getCollection(staging.collection()).insertMany(List.of(new Document(), new Document()));
                node.client().getDatabase("admin").getCollection("cutline.rows").insertOne(new Document());
            }
            shop.createCollection("orders");
            assertThat(ClientShare.ofWrites(member, Await.PATIENCE)).isZero();

            for (int i = 0; i < 50; i++) {
                shop.getCollection("orders").insertMany(List.of(new Document(), new Document()));
                shop.getCollection("orders").insertOne(new Document("applyOps", new Document("ns", 1)));
            }
            assertThat(ClientShare.ofWrites(member, Await.PATIENCE)).isGreaterThan(0.75);
        }
    }
}
