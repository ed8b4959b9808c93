package cutline.selfcheck;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.KeepPolicy;
import cutline.archive.Membership;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.ManualClock;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore.Listed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every object that an offered time needs is read by some compactor. */
class ChargeTest {
    private static final int DAY = 86_400;

    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final ModelGroup leader = new ModelGroup(archive, PLAIN, new Random(1), 50);

    @ParameterizedTest
    @ValueSource(strings = {"/images/", "/log/"})
    void theLeaderReadsWhatARemovedShardLeft(String folder) {
        ClusterTime whileMember = removeAShard();
        flipABitUnder("groups/r" + folder);

        assertThat(pass()).singleElement().asString().contains("shard1");
        assertThat(archive.view().window().contains(whileMember)).isFalse();
        assertThat(archive.view().window().contains(leader.now())).isTrue();
    }

    @Test
    void andListsIt() {
        ClusterTime whileMember = removeAShard();
        store.delete(largestUnder("groups/r/images/"));

        assertThat(charge().missing()).hasSize(1);
        assertThat(archive.view().window().contains(whileMember)).isFalse();
    }

    @Test
    void aKeptBackupThatRotsIsWithdrawn() {
        archive.keptBackups()
                .update(list ->
                        list.withPolicy(new KeepPolicy(Duration.ofDays(30), Duration.ZERO, Duration.ZERO), null));
        leader.done("first", leader.copy("first", 1));
        leader.advance(9 * DAY, 20);
        leader.done("later");
        new Compactor(archive, PLAIN, 1).settle();
        Span kept = archive.view().keptBelowFloor().getFirst().span();
        assertThat(pass()).isEmpty();
        flipABitUnder(Archive.keptFolder("first", "g"));

        assertThat(pass()).singleElement().asString().contains("kept backup first");
        assertThat(archive.view().restorable()).doesNotContain(kept);
    }

    private ClusterTime removeAShard() {
        ModelGroup shard =
                new ModelGroup(archive, new Group("r", "shard1", "shard1", Group.Role.SHARD), new Random(2), 50);
        leader.setShards(List.of(new Membership("shard1", ClusterTime.MIN, ClusterTime.of(ModelGroup.START + 50, 0))));
        leader.done("both", leader.copy("both", 1), shard.copy("both", 1));
        shard.advance(10, 10);
        ClusterTime whileMember = shard.now();
        shard.advance(50, 0);
        leader.advance(100, 0);
        assertThat(archive.view().window().contains(whileMember)).isTrue();
        return whileMember;
    }

    private List<String> pass() {
        List<String> findings = new ArrayList<>();
        new StorePass(store, Compactor.WEEK, _ -> {}, object -> findings.addAll(charge().followUp(object)))
                .stepAtFullSpeed(charge(), StorePass.beginning(leader.now()));
        return findings;
    }

    private Charge charge() {
        return Charge.of(archive, PLAIN, new ManualClock());
    }

    private void flipABitUnder(String folder) {
        String key = largestUnder(folder);
        byte[] bytes = store.require(key).clone();
        bytes[bytes.length / 2] ^= 1;
        store.overwrite(key, bytes);
    }

    private String largestUnder(String folder) {
        return Collections.max(store.list(folder), Comparator.comparingLong(Listed::size))
                .key();
    }
}
