package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.mongo.Connector;
import cutline.mongo.Endpoint;
import cutline.restore.plan.Scope;
import java.nio.file.Path;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredShareIT {
    @Test
    void onlyUnderAHundredthMayLieOutsideTheScope(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.start(ClusterSpec.replicaSet().members(1), folder);
                Connector connector = new Connector(
                        new ConnectionString(cluster.members().getFirst().uri()))) {
            Node member = cluster.members().getFirst();
            fill(member, "shop", "orders", 500_000);
            fill(member, "shop", "notes", 1000);
            fill(member, "live", "counters", 1000);
            Endpoint group = new Endpoint(connector.direct(member.address()), () -> {});
            Scope orders = new Scope(List.of("shop.orders"), null);

            assertThat(RestoredShare.isNearlyAll(group, orders, 250_000)).isTrue();
            assertThat(RestoredShare.isNearlyAll(group, orders, 150_000)).isFalse();
        }
    }

    private static void fill(Node member, String db, String collection, int bytes) {
        member.client().getDatabase(db).getCollection(collection).insertOne(new Document("text", "x".repeat(bytes)));
    }
}
