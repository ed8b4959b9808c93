package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.kit.ExpectedFailure;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class EndpointIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    /** The 2 minutes that a restore may make no progress, and some slack. */
    private static final Duration STATED_TIME = Duration.ofSeconds(135);

    @Test
    @ExpectedFailure("A restore waits without limit for a primary that answers and completes no write")
    void aWriteThatNeverCompletesIsGivenUp() {
        LocalCluster server = LAB.cluster(ClusterSpec.replicaSet().members(1).withoutLogins());
        Cluster cluster = LAB.closing(Cluster.connect(new ConnectionString(server.uri())));
        server.admin(Document.parse("{fsync: 1, lock: true}"));

        CompletableFuture<BsonDocument> write = CompletableFuture.supplyAsync(
                () -> new Endpoint(cluster.config(), () -> {})
                        .change("shop", BsonDocument.parse("{insert: 'orders', documents: [{}]}")),
                Thread::startVirtualThread);

        assertThat(write.handle((_, thrown) -> thrown))
                .succeedsWithin(STATED_TIME)
                .isNotNull();
    }
}
