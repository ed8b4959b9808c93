package cutline.restore.staging;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.ReplicaSet;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.restore.fence.Hosts;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BarrierIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void anElectionSpoilsOnlyTheBarriersMadeBeforeIt() {
        LocalCluster local = LAB.cluster(ClusterSpec.sharded(1).members(3));
        Cluster cluster = LAB.closing(Cluster.connect(new ConnectionString(local.uri())));
        Endpoint group = new Hosts(cluster, List.copyOf(cluster.connector().hosts()), () -> {})
                .dataGroups()
                .getFirst();
        ReplicaSet shard = local.shards().getFirst();
        Barrier before = new Barrier(group);
        before.await();

        shard.stepUp(shard.secondaries().getFirst());
        group.awaitMajority();

        assertThatThrownBy(before::requireNoElection)
                .isInstanceOf(MongoException.class)
                .hasMessageContaining("election");
        assertThatThrownBy(before::await).isInstanceOf(MongoException.class).hasMessageContaining("election");
        new Barrier(group).await();
    }
}
