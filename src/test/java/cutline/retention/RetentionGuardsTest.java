package cutline.retention;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.DirtySpan;
import cutline.archive.GroupView;
import cutline.archive.Layers;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Retention deletes data. Each test here fails if one of its safeguards is taken out. */
class RetentionGuardsTest {
    private static final int DAY = 86_400;

    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final ModelGroup group = new ModelGroup(archive, PLAIN, new Random(1), 100);

    @Test
    void aSweepBetweenASlicesUploadAndItsCommitLeavesIt() {
        assertSurvivesASweep(archive.log("g"));
    }

    @Test
    void aSweepBetweenALayersUploadAndItsCommitLeavesIt() {
        assertSurvivesASweep(archive.layers("g"));
    }

    @Test
    void garbageGoesInTheRoundAfterItIsFound() {
        String manifest = group.copy("b", 1).manifest();
        group.fail("b");
        Retention retention = new Retention(archive, PLAIN);

        retention.round(Compactor.WEEK);
        assertThat(store.get(manifest)).isPresent();

        retention.round(Compactor.WEEK);
        assertThat(store.get(manifest)).isEmpty();
    }

    @Test
    void theFloorStopsAtARunningRestoresTime() {
        group.done("old", group.copy("old", 1));
        group.advance(10, 10);
        ClusterTime pinned = group.now();
        archive.ledger().pin("restore", pinned);
        backUpAfterDays(20);

        assertThat(new ExpiryRule(archive, Compactor.WEEK).apply().floor()).isEqualTo(pinned);
    }

    @Test
    void aLongerRetentionDoesNotLowerTheFloor() {
        group.done("old", group.copy("old", 1));
        backUpAfterDays(20);
        ClusterTime floor = new ExpiryRule(archive, Compactor.WEEK).apply().floor();

        assertThat(floor.seconds()).isEqualTo(group.now().seconds() - 7 * DAY);
        assertThat(new ExpiryRule(archive, Duration.ofDays(90)).apply().floor()).isEqualTo(floor);
    }

    @Test
    void aDirtySpanThatReachesAboveTheFloorStays() {
        group.done("old", group.copy("old", 1));
        archive.ledger().beginDirty("restore", group.now());
        group.advance(15 * DAY, 10);
        ClusterTime clean = group.now();
        archive.ledger().endDirty(clean);
        backUpAfterDays(5);

        assertThat(new ExpiryRule(archive, Compactor.WEEK).apply().floor()).isLessThan(clean);
        assertThat(archive.view().window().spans().getFirst().from()).isEqualTo(clean);
    }

    @Test
    void aPartialRestoresMarkLastsAsLongAsItsSpan() {
        group.done("old", group.copy("old", 1));
        DirtySpan span = new DirtySpan("restore", group.now(), ClusterTime.MAX);
        archive.ledger().update(ledger -> ledger.withDirty(List.of(span, span.partialMark())));
        group.advance(15 * DAY, 10);
        ClusterTime clean = group.now();
        archive.ledger().endDirty(clean);
        backUpAfterDays(5);

        assertThat(new ExpiryRule(archive, Compactor.WEEK).apply().floor())
                .isBetween(span.after().next(), clean);
        assertThat(archive.view().amidPartialRestores().window().contains(clean.previous()))
                .isTrue();

        backUpAfterDays(20);
        assertThat(new ExpiryRule(archive, Compactor.WEEK).apply().dirty()).isEmpty();
    }

    @Test
    void aGroupThatCameBackSinceItWasLookedAtIsNotRetired() {
        group.done("b", group.copy("b", 1));
        Compactor compactor = new Compactor(archive, PLAIN, 1);
        GroupView looked = archive.view().groups().getFirst();
        group.advance(DAY, 100);
        compactor.settle();
        Layers merged = archive.layers("g").tail().state();
        assertThat(merged).isNotEqualTo(looked.layers());

        new ExpiryRule(archive, Compactor.WEEK).retire(looked);

        assertThat(archive.layers("g").tail().state()).isEqualTo(merged);
        group.assertExact(group.sourcesAt(group.now()));
    }

    @Test
    void anImageThatItsLogHasYetToReachIsNeeded() {
        group.done("first", group.copy("first", 1));
        group.advance(10, 10);
        Base copied = group.copy("ahead", 1);
        ClusterTime later = ClusterTime.of(group.now().seconds() + 5, 0);
        Base ahead = new Base("g", 1, copied.from(), later, copied.manifest(), 1, 1);
        archive.begin("ahead");
        archive.decide(new Outcome("ahead", later, null, later.instant(), true, 0, 0, 0, List.of(ahead)));

        assertThat(Needs.of(archive.view().groups().getFirst(), ClusterTime.MIN).bases())
                .contains(ahead);
    }

    private <S extends Record> void assertSurvivesASweep(Chain<S, RunRef> chain) {
        ChainWriter<S, RunRef> writer = chain.takeOver(9, "holder");
        String uploaded = writer.put(new byte[100]);

        Removal.ofGarbage(archive);

        assertThat(store.get(uploaded)).isPresent();
    }

    private void backUpAfterDays(int days) {
        group.advance(days * DAY, 10);
        group.done("new");
    }
}
