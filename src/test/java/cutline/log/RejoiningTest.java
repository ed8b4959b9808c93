package cutline.log;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.LogState;
import cutline.archive.Membership;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An epoch counts only for the membership that it began in. */
class RejoiningTest {
    private static final Group CONFIG = new Group("c", "config", "config", Group.Role.CONFIG);
    private static final Group SHARD = new Group("s", "shard", "shard", Group.Role.SHARD);

    @Test
    void aShardThatJoinedAgainUnseenGetsAnEpochFromThen() {
        assertThat(epochStarts(List.of(member(at(0), at(10)), member(at(20), ClusterTime.MAX))))
                .containsExactly(at(0), at(20));
    }

    @Test
    @ExpectedFailure("A shard that joins twice before its log notices loses the times of its middle membership")
    void oneThatDidSoTwiceGetsTwo() {
        List<Membership> members =
                List.of(member(at(0), at(10)), member(at(20), at(30)), member(at(40), ClusterTime.MAX));
        Given.that(() -> assertThat(epochStarts(members)).contains(at(0), at(40)));

        assertThat(epochStarts(members)).contains(at(20));
    }

    /** Once the log's holder has had word of a removal for each membership. */
    private static List<ClusterTime> epochStarts(List<Membership> members) {
        Archive archive = new Archive(new MemoryStore());
        ModelGroup config = new ModelGroup(archive, CONFIG, new Random(1), 1);
        config.setShards(members);
        config.advance(60, 0);
        new ModelGroup(archive, SHARD, new Random(1), 1).advance(50, 0);
        ManualClock clock = new ManualClock();
        Control control = new Control(new MemoryTable(clock), new Silence());
        HeldLease lease = new HeldLease(
                control,
                clock,
                control.leases().claim("log", SHARD, "host", "run").orElseThrow());
        Rejoining rejoining = new Rejoining(SHARD, archive, () -> true, clock);

        LogState log = archive.log(SHARD.id()).tail().state();
        for (Membership _ : members) {
            ClusterTime joined = rejoining.within(log, lease).orElseThrow();
            if (joined.isAfter(log.epochs().getLast().start())) {
                log = log.splitAt(joined, "removed");
            }
        }
        return log.epochs().stream().map(Epoch::start).toList();
    }

    private static Membership member(ClusterTime since, ClusterTime until) {
        return new Membership(SHARD.shard(), since, until);
    }

    private static ClusterTime at(int second) {
        return ClusterTime.of(ModelGroup.START + second, 0);
    }
}
