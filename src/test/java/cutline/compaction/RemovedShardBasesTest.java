package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.LogState;
import cutline.archive.Membership;
import cutline.base.ClusterTime;
import cutline.chain.ChainWriter;
import cutline.compaction.ModelGroup.Snapshot;
import cutline.retention.Retention;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A shard leaves the cluster after a restore by files, before it has written its base. */
class RemovedShardBasesTest {
    private static final Group CONFIG = new Group("c", "config", "config", Group.Role.CONFIG);
    private static final Group LEAVING = new Group("s", "s", "s", Group.Role.SHARD);
    private static final int DAY = 86_400;

    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup leader = new ModelGroup(archive, CONFIG, new Random(3), 1);
    private final ModelGroup shard = new ModelGroup(archive, LEAVING, new Random(4), 10);
    private final Retention retention = new Retention(archive, CONFIG);
    private final List<Group> withCompactor = new ArrayList<>(List.of(CONFIG));
    private final RemovedShardBases bases = new RemovedShardBases(
            archive, () -> withCompactor, () -> {}, (group, layers) -> new BaseWriter(archive, group, layers, 100_000));
    private final ClusterTime switched = restore();

    @Test
    void itsTimesStayAndTheLeaderWritesItsBaseOnceItsAgentsHaveStopped() {
        withCompactor.add(LEAVING);
        setShards(new Membership("s", ClusterTime.MIN, shard.now().next()));
        assertThat(archive.ledger().read().pins()).hasSize(1);
        assertThat(archive.view().window().contains(switched)).isTrue();

        withCompactor.remove(LEAVING);
        settle();

        assertBaseIsWritten();
    }

    @Test
    void soItDoesWhenAnotherReplicaSetHasTakenTheName() {
        archive.ledger().register(new Group("t", "s", "s", Group.Role.SHARD));
        ChainWriter<LogState, RunRef> log = archive.log("t").takeOver(1, "log");
        Epoch later = new Epoch(1, shard.now().next(), shard.now().next(), List.of(), null);
        log.commit(log.state().with(later, null, 0), List.of(), List.of());

        setShards(new Membership("s", ClusterTime.MIN, ClusterTime.MAX));

        assertBaseIsWritten();
    }

    @Test
    void aShardThatIsStillInTheClusterIsLeftToItsOwnAgents() {
        setShards(new Membership("s", ClusterTime.MIN, ClusterTime.MAX));

        assertThat(archive.ledger().read().pins()).hasSize(1);
    }

    @Test
    void aBaseThatIsNeverWrittenDoesNotHoldTheFloorForEver() {
        withCompactor.add(LEAVING);
        setShards(new Membership("s", ClusterTime.MIN, shard.now().next()));
        leader.advance(6 * DAY, 0);
        leader.done("within the week");
        settle();
        assertThat(archive.view().window().contains(switched)).isTrue();

        leader.advance(2 * DAY, 0);
        settle();

        assertThat(archive.ledger().read().pins()).isEmpty();
        assertThat(archive.ledger().read().floor()).isGreaterThan(shard.now());
    }

    private ClusterTime restore() {
        leader.done("first", leader.copy("first", 1), shard.copy("first", 1));
        Snapshot source = shard.snapshot();
        shard.arm("one", source, null, true);
        archive.ledger().pin(new AwaitedBase("one", AwaitedBase.Kind.SOURCE, "s", source.time()).name(), source.time());
        shard.switchTo("one", source);
        ClusterTime clean = shard.now();
        shard.advance(10, 5);
        return clean;
    }

    private void setShards(Membership member) {
        leader.setShards(List.of(member));
        leader.advance(3_600, 0);
        settle();
    }

    private void settle() {
        boolean more = true;
        while (more) {
            more = bases.step(Tiers.of(Compactor.WEEK));
        }
        retention.round(Compactor.WEEK);
        retention.round(Compactor.WEEK);
    }

    private void assertBaseIsWritten() {
        assertThat(archive.layers("s").tail().state().bases())
                .extracting(Base::time)
                .contains(switched);
        assertThat(archive.ledger().read().pins()).isEmpty();
        assertThat(archive.view().window().contains(switched)).isTrue();
        shard.assertExact(shard.sourcesAt(switched));
    }
}
