package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.SystemClock;
import cutline.control.CappedTables;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.mongo.CommandListener;
import cutline.mongo.Member;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class GroupDoorbellIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Group GROUP = new Group("s", "one", "one", Group.Role.SHARD);

    /** No answer grows old by it, so only a ring can bring news. */
    private static final class StoppedClock implements Clock {
        private final Clock real = new SystemClock();

        @Override
        public Instant now() {
            return real.now();
        }

        @Override
        public Duration uptime() {
            return Duration.ZERO;
        }

        @Override
        public void sleep(Duration duration) {
            real.sleep(duration);
        }
    }

    @Test
    void aMemberReadsARowAgainOnlyWhenItsWriterRings() {
        LocalCluster servers = LAB.cluster(ClusterSpec.replicaSet().members(1));
        Cluster cluster = LAB.closing(Cluster.connect(new ConnectionString(servers.uri())));
        Member.Place place = new Member.Place(GROUP, servers.config().seedList(), "", cluster);
        AtomicBoolean listening = new AtomicBoolean();
        try (GroupDoorbell holder = new GroupDoorbell(place, cluster.control(), new StoppedClock(), () -> {});
                GroupDoorbell member =
                        new GroupDoorbell(place, cluster.control(), new StoppedClock(), () -> listening.set(true))) {
            holder.open();
            member.open();
            Await.until("the member to listen", listening::get);
            FilesRows read = new FilesRows(member.control(), "r1", GROUP);
            assertThat(read.restarts()).isEqualTo(RestartPermit.NONE);
            assertThat(read.swapPlan().value()).isEmpty();

            new FilesRows(cluster.control(), "r1", GROUP).swapPlan().fix(() -> FileSwapPlan.none("r1"));
            new FilesRows(holder.control(), "r1", GROUP).permit(_ -> new RestartPermit(List.of("host"), false, 1));

            Await.until("the permit", () -> read.restarts().round() == 1);
            assertThat(read.swapPlan().value()).isEmpty();
        }
    }

    @Test
    void theHubSendsAnAgentOnlyTheRingsForAllAndForItsGroup() {
        LocalCluster servers = LAB.cluster(ClusterSpec.replicaSet().members(1));
        Cluster cluster = LAB.closing(Cluster.connect(new ConnectionString(servers.uri())));
        CappedTables bell = cluster.control().cappedTables();
        bell.ring("before");
        AtomicBoolean listening = new AtomicBoolean();
        List<String> heard = new CopyOnWriteArrayList<>();
        CommandListener listener = new CommandListener(cluster.config(), new SystemClock());
        FutureTask<Void> listen =
                new FutureTask<>(() -> listener.listen(GROUP, () -> listening.set(true), heard::addAll), null);
        Thread.startVirtualThread(listen);
        try {
            Await.until("the agent to listen", listening::get);

            bell.ring(new Group("t", "two", "two", Group.Role.SHARD), "for another");
            bell.ring(GROUP, "for its own");
            bell.ring("for all");

            Await.until("the last ring", () -> heard.contains("for all"));
            assertThat(heard).containsExactly("for its own", "for all");
        } finally {
            listen.cancel(true);
        }
    }
}
