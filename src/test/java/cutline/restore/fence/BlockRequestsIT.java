package cutline.restore.fence;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.restore.protocol.Target.Delivery;
import cutline.restore.route.MongoTarget;
import java.util.List;
import java.util.UUID;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {true, false})
final class BlockRequestsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static LocalCluster servers;
    private static Hosts hosts;

    @Parameter
    boolean sharded;

    @BeforeParameterizedClassInvocation
    static void start(boolean sharded) {
        ClusterSpec shape = sharded ? ClusterSpec.sharded(1) : ClusterSpec.replicaSet();
        servers = LAB.cluster(shape.members(2).testCommands());
        hosts = new Hosts(LAB.closing(Cluster.connect(new ConnectionString(servers.uri()))), List.of(), () -> {});
    }

    @AfterEach
    void lift() {
        new MongoTarget(hosts).blockWrites(false, UUID.randomUUID());
    }

    @Test
    void aRequestIsStillKnownOnceThePrimaryHasStoredItsSessions() {
        UUID request = UUID.randomUUID();
        ClusterTime before = hosts.leadingPrimary().awaitMajority();
        new MongoTarget(hosts).blockWrites(true, request);

        servers.config().primary().admin(new Document("refreshLogicalSessionCacheNow", 1));

        assertChangedTheBlock(request, before);
        assertThat(new BlockRequests(hosts).delivery(UUID.randomUUID())).isEmpty();
    }

    @Test
    void aRequestIsStillKnownAfterAnElection() {
        UUID request = UUID.randomUUID();
        ClusterTime before = hosts.leadingPrimary().awaitMajority();
        new MongoTarget(hosts).blockWrites(true, request);

        servers.config().stepUp(servers.config().secondaries().getFirst());

        assertChangedTheBlock(request, before);
    }

    private static void assertChangedTheBlock(UUID request, ClusterTime after) {
        assertThat(new BlockRequests(hosts).delivery(request).map(Delivery::lastChange))
                .hasValueSatisfying(change -> assertThat(change).isGreaterThan(after));
    }
}
