package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoutersIT {
    private static final int DOCUMENTS = 200;

    @Test
    void aCursorOutlastsItsFirstBatchWhenTheUriNamesSeveralRouters(@TempDir Path folder) {
        try (LocalCluster servers =
                        LocalCluster.start(ClusterSpec.sharded(1).members(1).routers(2), folder);
                Cluster cluster = Cluster.connect(everyRouter(servers))) {
            assertThat(cluster.connector().hosts()).hasSize(2);
            servers.client()
                    .getDatabase("db")
                    .getCollection("c")
                    .insertMany(IntStream.range(0, DOCUMENTS)
                            .mapToObj(id -> new Document("_id", id))
                            .toList());
            int read = 0;
            try (RawCursor cursor = cluster.config().open("db", BsonDocument.parse("{find: 'c', batchSize: 0}"))) {
                while (cursor.hasMore()) {
                    cursor.advance(BsonDocument.parse("{batchSize: 1}"));
                    read += cursor.batch().size();
                }
            }
            assertThat(read).isEqualTo(DOCUMENTS);
        }
    }

    private static ConnectionString everyRouter(LocalCluster servers) {
        return new ConnectionString(
                servers.routers().stream().map(Node::address).collect(Collectors.joining(",", "mongodb://", "")));
    }
}
