package cutline.restore.fence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** It is the server that refuses a stale worker. */
final class TransactionFenceIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final ClusterTime FIRST = ClusterTime.of(100, 1);
    private static final ClusterTime SECOND = ClusterTime.of(100, 2);

    @Test
    void aSealEndsOpenTransactionsAndShutsOutEveryEarlierWorker() {
        LocalCluster servers = LAB.cluster(ClusterSpec.replicaSet().members(1));
        Cluster cluster = LAB.closing(Cluster.connect(new ConnectionString(servers.uri())));
        Endpoint group = new Endpoint(cluster.config(), () -> {});
        TransactionFence stale = new TransactionFence(group, FIRST, 1);
        TransactionFence successor = new TransactionFence(group, FIRST, 2);
        stale.seal();

        try (ClientSession stalled = group.server().client().startSession()) {
            assertThat(enters(stale, stalled)).isTrue();
            successor.seal();
            assertThatThrownBy(stalled::commitTransaction).isInstanceOf(MongoException.class);
        }

        assertThat(passes(stale)).isFalse();
        assertThatThrownBy(stale::seal).isInstanceOf(Fenced.class);
        assertThat(passes(successor)).isTrue();

        TransactionFence nextRestore = new TransactionFence(group, SECOND, 1);
        nextRestore.seal();
        assertThat(passes(successor)).isFalse();
        assertThatThrownBy(new TransactionFence(group, FIRST, 3)::seal).isInstanceOf(Fenced.class);
        assertThat(passes(nextRestore)).isTrue();
    }

    private static boolean passes(TransactionFence fence) {
        return fence.group().server().inSession(session -> enters(fence, session));
    }

    private static boolean enters(TransactionFence fence, ClientSession session) {
        session.startTransaction();
        return fence.group()
                        .server()
                        .run(session, Server.ADMIN, fence.updateFor(TransactionFence.LANES - 1))
                        .getNumber("n")
                        .intValue()
                == 1;
    }
}
