package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.restore.fence.Hosts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class EndpointIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    /** The 2 minutes that a restore may make no progress, and some slack. */
    private static final Duration STATED_TIME = Duration.ofSeconds(135);

    private static final BsonDocument INSERT = BsonDocument.parse("{insert: 'orders', documents: [{}]}");

    /** One test, so that the three share their wait. */
    @Test
    void aWriteThatNeverCompletesIsGivenUpAndALongCommandIsNot() {
        LocalCluster servers =
                LAB.cluster(ClusterSpec.sharded(1).members(1).withoutLogins().testCommands());
        Hosts hosts = new Hosts(LAB.closing(Cluster.connect(new ConnectionString(servers.uri()))), List.of(), () -> {});
        Endpoint shard = hosts.dataGroups().getFirst();
        hosts.router().change("shop", INSERT);
        CompletableFuture<BsonDocument> slow = start(
                () -> hosts.leadingPrimary().run("admin", BsonDocument.parse("{sleep: 1, lock: 'none', secs: 600}")));
        servers.shard(0).primary().admin(Document.parse("{fsync: 1, lock: true}"));

        List<CompletableFuture<BsonDocument>> writes = Stream.of(shard, hosts.router())
                .map(endpoint -> start(() -> endpoint.change("shop", INSERT)))
                .toList();

        for (CompletableFuture<BsonDocument> write : writes) {
            assertThat(write).failsWithin(STATED_TIME).withThrowableThat().withMessageContaining("completed no write");
        }
        assertThat(slow).isNotDone();
    }

    private static CompletableFuture<BsonDocument> start(Supplier<BsonDocument> command) {
        return CompletableFuture.supplyAsync(command, Thread::startVirtualThread);
    }
}
