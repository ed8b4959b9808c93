package cutline.restore.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import cutline.archive.Group;
import cutline.base.Failure;
import cutline.control.Control;
import cutline.control.Leases;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.restore.fence.Hosts;
import cutline.restore.route.RestoreContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The creation of staging fails, and this leader has seen no move. */
class HomeMovesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Group GROUP = new Group("s", "one", "one", Group.Role.SHARD);

    private static Hosts hosts;

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final List<String> steps = new ArrayList<>();

    @BeforeAll
    static void start() {
        LocalCluster servers = LAB.cluster(ClusterSpec.sharded(1).members(1));
        servers.admin(new Document("enableSharding", "shop"));
        Cluster cluster = LAB.closing(Cluster.connect(new ConnectionString(servers.uri())));
        hosts = new Hosts(cluster, List.copyOf(cluster.connector().hosts()), () -> {});
    }

    @Test
    void theFirstLeaderGivesUp() {
        assertThatThrownBy(() -> create(takeOver(), 1)).isInstanceOf(Failure.class);

        assertThat(steps).containsExactly("create");
    }

    @Test
    void itsSuccessorDiscardsWhatAMoveMayHaveLeftAndCreatesAgain() {
        takeOver();

        create(takeOver(), 1);

        assertThat(steps).containsExactly("create", "discard [shop]", "create");
    }

    @Test
    void butOnlyOnce() {
        takeOver();

        assertThatThrownBy(() -> create(takeOver(), 2)).isInstanceOf(Failure.class);

        assertThat(steps).containsExactly("create", "discard [shop]", "create");
    }

    private HeldLease takeOver() {
        clock.sleep(Leases.TERM.multipliedBy(2));
        return new HeldLease(
                control,
                clock,
                control.leases().claim("r1", GROUP, "host", "run").orElseThrow());
    }

    private void create(HeldLease leader, int failures) {
        AgentContext agent = new AgentContext(null, null, null, null, clock);
        RestoreContext job = new RestoreContext(null, null, null, hosts, null, agent, leader);
        new HomeMoves(job, Set.of("shop"))
                .createUnmoved(
                        () -> {
                            steps.add("create");
                            if (steps.stream().filter("create"::equals).count() <= failures) {
                                throw new Failure("a copy is in the way");
                            }
                        },
                        moved -> steps.add("discard " + moved));
    }
}
