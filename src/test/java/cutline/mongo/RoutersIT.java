package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoDatabase;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import java.nio.file.Path;
import java.util.List;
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

    @Test
    void anAgentFindsTheRouterThatACommandUsedThoughNoneReportsAUsableName(@TempDir Path folder) {
        try (LocalCluster servers = LocalCluster.start(ClusterSpec.sharded(1).members(1), folder);
                Cluster command = Cluster.connect(everyRouter(servers));
                Cluster agent = Cluster.connect(new ConnectionString(
                        "mongodb://" + servers.config().primary().address()))) {
            MongoDatabase config = servers.config().primary().client().getDatabase("config");
            // No report passes this, so the list stays empty.
            config.createCollection("mongos");
            config.runCommand(Document.parse("{collMod: 'mongos', validator: {never: true}}"));
            config.getCollection("mongos").deleteMany(new Document());
            assertThatThrownBy(() -> agent.router(List.of())).hasMessageContaining("no mongos");

            command.offerRouters();

            assertThat(Cluster.isRouter(agent.router(List.of()).run(Server.ADMIN, Server.command("hello"))))
                    .isTrue();
        }
    }

    private static ConnectionString everyRouter(LocalCluster servers) {
        return new ConnectionString(
                servers.routers().stream().map(Node::address).collect(Collectors.joining(",", "mongodb://", "")));
    }
}
