package cutline.restore.fence;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.kit.ExpectedFailure;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.restore.route.MongoTarget;
import java.util.List;
import java.util.UUID;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class BlockRequestsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    @ExpectedFailure("a restore's late write block stays if the primary stores its sessions before an agent has looked")
    void aRequestIsStillKnownOnceThePrimaryHasStoredItsSessions() {
        LocalCluster servers = LAB.cluster(ClusterSpec.replicaSet().members(1).testCommands());
        Hosts hosts = new Hosts(LAB.closing(Cluster.connect(new ConnectionString(servers.uri()))), List.of(), () -> {});
        UUID request = UUID.randomUUID();
        new MongoTarget(hosts).blockWrites(true, request);
        // An error, as only the last line may fail as expected.
        checkState(new BlockRequests(hosts).delivery(request).isPresent());

        servers.admin(new Document("refreshLogicalSessionCacheNow", 1));

        assertThat(new BlockRequests(hosts).delivery(request)).isPresent();
    }
}
