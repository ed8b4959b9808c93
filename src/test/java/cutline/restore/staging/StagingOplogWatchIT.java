package cutline.restore.staging;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.restore.fence.Hosts;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StagingOplogWatchIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    /** So it is after a forced reconfiguration onto a member that was behind. */
    @Test
    void aSweepDoesNotVouchForAnOplogThatLacksTheEndOfTheLastOne() {
        LocalCluster local = LAB.cluster(ClusterSpec.replicaSet().members(1));
        Cluster cluster = LAB.closing(Cluster.connect(new ConnectionString(local.uri())));
        Endpoint group = new Hosts(cluster, List.of(), () -> {}).dataGroups().getFirst();
        List<StagingCopy> copies = List.of(new StagingCopy(null, "", group, null, UUID.randomUUID()));
        ClusterTime logged = group.awaitMajority();
        ClusterTime lost = ClusterTime.of(logged.seconds(), 1_000_000);
        Await.until("a later second", () -> group.awaitMajority().isAfter(lost));
        StagingOplogWatch sound = new StagingOplogWatch(group, copies, logged);
        StagingOplogWatch forked = new StagingOplogWatch(group, copies, lost);

        sound.sweep(List.of());
        forked.sweep(List.of());

        assertThat(sound.sweptTo()).isGreaterThan(lost);
        assertThat(forked.sweptTo()).isNull();
    }
}
