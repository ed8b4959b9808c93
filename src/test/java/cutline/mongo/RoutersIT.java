package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoCollection;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.restore.fence.Hosts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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
            MongoCollection<Document> reports =
                    servers.config().primary().client().getDatabase("config").getCollection("mongos");
            command.offerRouters();

            // The router reports again every 10 s, and a try that such a report meets shows nothing.
            Await.until("a router to be found with no report", Duration.ofSeconds(30), () -> {
                reports.deleteMany(new Document());
                Server found = agent.router(List.of());
                return Cluster.isRouter(found.run(Server.ADMIN, Server.command("hello")))
                        && reports.countDocuments() == 0;
            });
        }
    }

    @Test
    void aRouterThatCannotReachAShardIsTakenOnlyIfNoneCan(@TempDir Path folder) {
        try (LocalCluster servers = LocalCluster.start(
                        ClusterSpec.sharded(1).members(1).routers(2).testCommands(), folder);
                Cluster cluster = Cluster.connect(everyRouter(servers))) {
            List<Node> routers = servers.routers();
            List<String> hints = routers.stream().map(Node::address).toList();
            List<Long> chosen = new ArrayList<>();

            chosen.add(processOf(cluster.router(hints)));
            for (Node router : routers) {
                router.admin(Document.parse("""
                        {configureFailPoint: 'failCommand', mode: 'alwaysOn',
                            data: {failCommands: ['listDatabases'], errorCode: 133}}"""));
                chosen.add(processOf(cluster.router(hints)));
            }

            long first = processOf(cluster.connector().direct(hints.getFirst()));
            long second = processOf(cluster.connector().direct(hints.getLast()));
            assertThat(chosen).containsExactly(first, second, first);
        }
    }

    @Test
    void aCallIsGivenUpIfItsRouterLosesAShardThatAnotherReaches(@TempDir Path folder) {
        try (LocalCluster servers = LocalCluster.start(
                        ClusterSpec.sharded(1).members(1).routers(2).testCommands(), folder);
                Cluster cluster = Cluster.connect(new ConnectionString(
                        "mongodb://" + servers.config().primary().address()))) {
            List<String> hints = servers.routers().stream().map(Node::address).toList();
            Endpoint router = new Hosts(cluster, hints, () -> {}).router();
            servers.routers().getFirst().admin(Document.parse("""
                    {configureFailPoint: 'failCommand', mode: 'alwaysOn',
                        data: {failCommands: ['listDatabases', 'drop'], blockConnection: true, blockTimeMS: 40000}}"""));

            assertThatThrownBy(() -> router.run("db", BsonDocument.parse("{drop: 'c'}")))
                    .hasMessageContaining("does not reach every shard");
        }
    }

    private static long processOf(Server router) {
        return router.run(Server.ADMIN, Server.command("serverStatus"))
                .getNumber("pid")
                .longValue();
    }

    private static ConnectionString everyRouter(LocalCluster servers) {
        return new ConnectionString(
                servers.routers().stream().map(Node::address).collect(Collectors.joining(",", "mongodb://", "")));
    }
}
