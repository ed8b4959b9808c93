package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.archive.Erasure;
import cutline.archive.Group;
import cutline.archive.KeptList;
import cutline.archive.Membership;
import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.control.Schedule;
import cutline.control.Settings;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore.Listed;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ErasureDeadlineTest {
    private static final int HALF_A_DAY = (int) Duration.ofHours(12).toSeconds();

    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);

    /** A group that is idle afterwards has no other reason ever to write a base. */
    @Test
    void nothingThatHeldADeletedDocumentIsLeftAtTheDeadline() {
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 2000);
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
        group.done("first", group.copy("first", 1));
        group.advance(3600, 5);
        compactor.settle();
        List<String> holding = runsAndManifests();
        Instant deadline = ErasureDeadline.after(group.now(), Compactor.WEEK, KeptList.EMPTY, List.of());

        for (int backup = 0; !group.now().instant().plusSeconds(HALF_A_DAY).isAfter(deadline); backup++) {
            group.advance(HALF_A_DAY, 0);
            group.done("hourly" + backup);
            compactor.settle();
        }

        assertThat(holding).isNotEmpty();
        assertThat(runsAndManifests()).doesNotContainAnyElementsOf(holding);
        assertThat(archive.view().groups().getFirst().bases()).hasSize(1);
        group.assertExact(group.sourcesAt(archive.ledger().read().floor()));
        group.assertExact(group.sourcesAt(group.now()));
    }

    @Test
    void norIfBackupsAreFurtherApartThanTwiceTheRetention() {
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 2000);
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
        group.done("first", group.copy("first", 1));
        group.advance(3600, 5);
        compactor.settle();
        List<String> holding = runsAndManifests();
        Settings monthly = new Settings(new StoreAddress("bucket", "", null), "0 0 10 * *", Compactor.WEEK, true, null);
        Instant tick = new Schedule(monthly.schedule())
                .firstAfter(group.now().instant())
                .orElseThrow();
        Instant deadline = ErasureDeadline.after(group.now(), monthly, KeptList.EMPTY, List.of());

        group.advance((int) Duration.between(group.now().instant(), tick).toSeconds(), 0);
        group.done("monthly");
        while (!group.now().instant().plusSeconds(HALF_A_DAY).isAfter(deadline)) {
            group.advance(HALF_A_DAY, 0);
            compactor.settle();
        }

        assertThat(runsAndManifests()).doesNotContainAnyElementsOf(holding);
    }

    @Test
    void norIfLaterHistoryWasFoundWrong() {
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 2000);
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
        Base image = group.copy("first", 1);
        group.done("first", image);
        group.advance(3600, 5);
        compactor.settle();
        Instant deadline = ErasureDeadline.after(group.now(), Compactor.WEEK, KeptList.EMPTY, List.of());
        group.advance(26 * HALF_A_DAY, 0);
        BadHistory bad =
                new BadHistory(image.group(), BadHistory.Kind.WRONG, group.now().previous(), group.now());
        archive.withdrawals()
                .report(bad, "db.c", "an index differs", group.now().instant());
        group.advance(10, 0);
        group.done("second", group.copy("second", 1));

        while (!group.now().instant().plusSeconds(HALF_A_DAY).isAfter(deadline)) {
            group.advance(HALF_A_DAY, 0);
            group.done("hourly" + group.now().seconds());
            compactor.settle();
        }

        assertThat(runsAndManifests()).doesNotContain(image.manifest());
    }

    @Test
    void norOnAShardThatIsRemovedShortlyBefore() {
        Group config = new Group("c", "config", "config", Group.Role.CONFIG);
        ModelGroup leader = new ModelGroup(archive, config, new Random(1), 1);
        ModelGroup shard = new ModelGroup(archive, new Group("s", "s", "s", Group.Role.SHARD), new Random(2), 10);
        Base image = shard.copy("first", 1);
        leader.done("first", leader.copy("first", 1), image);
        shard.deleteAllBut(9);
        Instant deadline = ErasureDeadline.after(shard.now(), Compactor.WEEK, KeptList.EMPTY, List.of());
        shard.advance(26 * HALF_A_DAY, 0);
        leader.setShards(
                List.of(new Membership("s", ClusterTime.MIN, shard.now().next())));
        Compactor compactor = new Compactor(archive, config, 1);
        RemovedShardBases bases = new RemovedShardBases(
                archive,
                () -> List.of(config),
                () -> {},
                (group, layers) -> new BaseWriter(archive, group, layers, 100_000));

        while (leader.now().instant().isBefore(deadline)) {
            leader.advance(HALF_A_DAY, 0);
            leader.done("hourly" + leader.now().seconds());
            do {
                compactor.settle();
            } while (bases.step(Tiers.of(Compactor.WEEK)));
        }

        assertThat(runsAndManifests()).doesNotContain(image.manifest());
    }

    @Test
    void anErasureGoesOnceNoneOfItsTimesCanBeRestored() {
        ClusterTime through = ClusterTime.of(20, 0);
        archive.erasures().add(new Erasure(List.of(), List.of(), List.of(), ClusterTime.MIN, through, Instant.EPOCH));

        archive.erasures().expire(through, KeptList.EMPTY);
        assertThat(archive.erasures().from(ClusterTime.MIN)).hasSize(1);
        archive.erasures().expire(through.next(), KeptList.EMPTY);
        assertThat(archive.erasures().from(ClusterTime.MIN)).isEmpty();
    }

    private List<String> runsAndManifests() {
        return store.list("groups/").stream()
                .filter(object -> object.size() > 0 && !object.key().contains(Chain.LINKS))
                .map(Listed::key)
                .toList();
    }
}
