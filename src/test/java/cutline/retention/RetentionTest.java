package cutline.retention;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Layers;
import cutline.archive.Membership;
import cutline.archive.Outcome;
import cutline.archive.Sources;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Refused;
import cutline.chain.ChainWriter;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.inspect.ObjectCheck;
import cutline.inspect.ObjectCheck.Damage;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore.Listed;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionTest {
    private static final int DAY = 86_400;

    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final ModelGroup group = new ModelGroup(archive, PLAIN, new Random(1), 1000);
    private final Compactor compactor = new Compactor(archive, PLAIN, 1);

    @Test
    void theLastGoodBackupOutlivesTheRetention() {
        group.done("old", group.copy("old", 2));
        ClusterTime time = group.now();
        passDays(20);
        group.fail("recent");
        compactor.settle();
        assertThat(archive.view().window().spans().getFirst().from()).isEqualTo(time);
        group.assertExact(group.sourcesAt(time));
    }

    @Test
    void aPinKeepsItsTimeAndEveryObjectThatItsViewNames() {
        group.done("old", group.copy("old", 40));
        group.advance(10, 100);
        archive.ledger().pin("restore", group.now());
        Sources pinned = group.sourcesAt(group.now());
        passDays(20);
        group.done("new");
        compactor.settle();
        assertThat(Removal.ofGarbage(archive).bytes()).isZero();
        group.assertExact(pinned);

        archive.ledger().unpin("restore");
        compactor.settle();
        assertThat(archive.view().window().contains(pinned.time())).isFalse();
        assertThat(slotBytes(Archive.imageFolder("old", "g"))).isZero();
        assertThat(ids()).containsExactly("new");
    }

    @Test
    void aRunningBackupsChunksStayAndAFailedBackupsGo() {
        Base base = group.copy("b", 3);
        compactor.settle();
        assertThat(slotBytes(Archive.imageFolder("b", "g"))).isGreaterThan(base.storedBytes());
        group.fail("b");
        compactor.settle();
        assertThat(slotBytes(Archive.imageFolder("b", "g"))).isZero();
    }

    @Test
    void aStaleHolderIsStillRefusedAfterItsObjectsAreGone() {
        group.done("b", group.copy("b", 1));
        ChainWriter<Layers, RunRef> stale = archive.layers("g").takeOver(2, "stale");
        Compactor successor = new Compactor(archive, PLAIN, 3);
        String leftover = archive.layers("g").slotKey(0);
        store.overwrite(leftover, new byte[100]);
        group.advance(DAY, 100);
        successor.settle();
        assertThat(store.get(leftover)).isEmpty();
        group.advance(DAY, 100);
        assertThatThrownBy(() -> stale.commit(Layers.EMPTY, List.of(), List.of()))
                .isInstanceOf(Fenced.class);
        assertThatThrownBy(() -> stale.put(new byte[1])).isInstanceOf(Fenced.class);
    }

    @Test
    void aMassDeleteLeadsToASmallBase() {
        Base large = group.copy("b", 1);
        group.done("b", large);
        group.deleteAllBut(50);
        group.advance(DAY, 0);
        compactor.settle();
        Sources sources = group.sourcesAt(group.now());
        group.assertExact(sources);
        assertThat(RunRef.storedBytes(sources.base().all())).isLessThan(large.storedBytes() / 10);
    }

    @Test
    void aSuccessorGoesOnWithAnUnfinishedBase() {
        Base overlapping = group.copy("b", 40);
        group.done("b", overlapping);
        compactor.writeBase();
        compactor.writeBase();
        GroupView before = archive.view().groups().getFirst();
        List<RunRef> drafted = before.runsOf(before.layers().baseDraft().manifest());

        new Compactor(archive, PLAIN, 2).settle();
        Sources sources = group.sourcesAt(group.now());
        group.assertExact(sources);
        assertThat(sources.base().all())
                .startsWith(drafted.toArray(RunRef[]::new))
                .hasSizeGreaterThan(drafted.size());
        assertThat(slotBytes(Archive.imageFolder("b", "g"))).isZero();
    }

    @Test
    void aDamagedSliceSpoilsOnlyTheTimesThatNeedIt() {
        group.done("before", group.copy("before", 1));
        ClusterTime before = group.now();
        group.advance(10, 10);
        ClusterTime spoiled = group.now().previous();
        RunRef slice = archive.log("g").tail().entries().getFirst();
        store.overwrite(slice.object(), new byte[1]);
        assertThatThrownBy(compactor::settle).isInstanceOf(Damaged.class);
        group.done("after", group.copy("after", 1));
        ClusterTime after = group.now();
        group.advance(DAY, 10);
        compactor.settle();

        assertThat(archive.view().groups().getFirst().unmergedSlices()).isEmpty();
        for (ClusterTime sound : List.of(before, slice.oldest().previous(), after, after.next(), group.now())) {
            group.assertExact(group.sourcesAt(sound));
        }
        for (ClusterTime time : List.of(slice.oldest(), spoiled)) {
            assertThatThrownBy(() -> group.assertExact(group.sourcesAt(time)))
                    .isInstanceOf(Damaged.class)
                    .hasMessageContaining(slice.object());
        }
    }

    /** After 29 slices, it is the last of the links that compaction reads in its first step. */
    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "29, true", "29, false"})
    void anUnreadableLinkSpoilsOnlyTheTimesThatNeedIt(int slicesBefore, boolean missing) {
        group.done("before", group.copy("before", 1));
        IntStream.range(0, slicesBefore).forEach(_ -> group.advance(1, 3));
        ClusterTime before = group.now();
        group.advance(10, 10);
        ClusterTime spoiled = group.now();
        String link = archive.log("g").linkKey(archive.log("g").tail().index());
        // With its slice, the links on either side would make up for it.
        store.delete(archive.log("g").tail().entries().getFirst().object());
        group.advance(10, 10);
        group.done("after", group.copy("after", 1));
        ClusterTime after = group.now();
        group.advance(10, 10);
        if (missing) {
            store.delete(link);
        } else {
            store.overwrite(link, new byte[100]);
        }
        Runnable onlyThoseTimesFail = () -> {
            List.of(before, after, after.next(), group.now()).forEach(time -> group.assertExact(group.sourcesAt(time)));
            for (ClusterTime time : List.of(before.next(), spoiled, after.previous())) {
                assertThatThrownBy(() -> group.assertExact(group.sourcesAt(time)))
                        .isInstanceOf(Failure.class)
                        .hasMessageContaining(link);
            }
            ArchiveView view = archive.view();
            assertThat(new ObjectCheck((_, _) -> {}).check(view, view.window().spans()))
                    .singleElement()
                    .returns(link, Damage::object)
                    .returns(List.of(new Span(before.next(), after.previous())), Damage::times);
        };

        onlyThoseTimesFail.run();
        assertThatThrownBy(compactor::settle).hasMessageContaining(link);
        compactor.settle();
        assertThat(archive.view().groups().getFirst().unmergedSlices()).isEmpty();
        onlyThoseTimesFail.run();

        passDays(20);
        group.done("later");
        compactor.settle();
        assertThat(slotBytes(Archive.imageFolder("before", "g"))).isZero();
    }

    @Test
    void aRemovedShardsDataGoesOnceItsTimesHaveExpired() {
        Group removed = new Group("r", "shard1", "shard1", Group.Role.SHARD);
        ModelGroup shard = new ModelGroup(archive, removed, new Random(2), 100);
        group.setShards(List.of(new Membership("shard1", ClusterTime.MIN, ClusterTime.of(ModelGroup.START + DAY, 0))));
        group.done("both", group.copy("both", 1), shard.copy("both", 1));
        ClusterTime whileMember = shard.now();
        shard.advance(2 * DAY, 100);
        passDays(6);
        group.done("later");
        compactor.settle();
        shard.assertExact(shard.sourcesAt(whileMember));

        passDays(6);
        group.done("last");
        compactor.settle();
        assertThat(slotBytes(Archive.groupFolder("r"))).isZero();
        assertThat(archive.layers("r").tail().state().expired()).isEqualTo(shard.now());
        group.assertExact(
                group.sourcesAt(archive.view().window().spans().getFirst().from()));
    }

    @Test
    void deleteRefusesWhatOthersDependOn() {
        group.done("full", group.copy("full", 1));
        assertRefused("full", "last good backup");
        group.advance(10, 10);
        group.done("hourly");
        assertRefused("full", "backup hourly depends");
        assertRefused("typo", "no backup typo");
        archive.begin("running");
        assertRefused("running", "cancel it");
        assertRefused("hourly", "backup running is running");
        group.fail("running");
        archive.ledger().pin("undo", group.now());
        assertRefused("hourly", "restore undo");
        archive.ledger().unpin("undo");

        new Deletion(archive, "running").apply();
        new Deletion(archive, "hourly").apply();
        assertThat(ids()).containsExactly("full");
    }

    @Test
    void aDryRunChangesNothingAndPredictsWhatDeleteFrees() {
        group.done("first", group.copy("first", 2));
        group.advance(10, 10);
        group.done("second", group.copy("second", 2));
        List<Listed> before = store.list("");
        Deletion deletion = new Deletion(archive, "first");
        Removal predicted = Removal.predictOfBackup(
                archive, deletion.plan(archive.contents()).rest(), "first");
        assertThat(store.list("")).isEqualTo(before);

        deletion.apply();
        assertThat(Removal.ofBackup(archive, "first")).isEqualTo(predicted);
        assertThat(slotBytes(Archive.imageFolder("first", "g"))).isZero();
        assertThat(archive.view().window().spans().getFirst().from()).isEqualTo(group.now());
        group.assertExact(group.sourcesAt(group.now()));
    }

    @Test
    void aBaseWhoseLogHasExpiredIsNeverUsed() {
        group.done("b", group.copy("b", 1));
        group.advance(10, 10);
        archive.layers("g").takeOver(2, "test").commit(Layers.allExpired(3, group.now()), List.of(), List.of());
        assertThat(archive.view().window().spans()).isEmpty();
    }

    private void passDays(int days) {
        for (int day = 0; day < days; day++) {
            group.advance(DAY, 300);
        }
    }

    private void assertRefused(String id, String reason) {
        assertThatThrownBy(new Deletion(archive, id)::apply)
                .isInstanceOf(Refused.class)
                .hasMessageContaining(reason);
    }

    private List<String> ids() {
        return archive.contents().backups().stream().map(Outcome::id).toList();
    }

    private long slotBytes(String folder) {
        return store.list(folder + "/").stream()
                .filter(object -> object.key().contains("/slots/"))
                .mapToLong(Listed::size)
                .sum();
    }
}
