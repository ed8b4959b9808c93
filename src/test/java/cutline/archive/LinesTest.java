package cutline.archive;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.ManualClock;
import cutline.past.GroupAt;
import cutline.retention.Deletion;
import cutline.run.KeyRange;
import cutline.run.Runs;
import cutline.selfcheck.DamageSearch;
import cutline.store.Fixture;
import cutline.store.MemoryStore;
import cutline.store.MissingObject;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy from the database overrules the log, and whatever compaction has folded from that. */
class LinesTest {
    private static final int HOUR = 3_600;

    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final ModelGroup group = new ModelGroup(archive, PLAIN, new Random(1), 20);
    private final Compactor compactor = new Compactor(archive, PLAIN, 1);

    @BeforeEach
    void takeAFirstBackup() {
        group.done("first", group.copy("first", 1));
        group.advance(10, 5);
    }

    @Test
    void aBaseThatWasFoldedWhileABackupRanDoesNotHideItsImage() {
        group.changeUnlogged();
        Base image = group.copy("full", 1);
        churnUntilABaseIsWritten();
        group.done("full", image);

        group.assertExact(group.sourcesAt(group.now()));
        churnUntilABaseIsWritten();
        group.assertExact(group.sourcesAt(group.now()));
        assertThat(view().storedBases()).as("the overruled one has gone").isEqualTo(view().bases());
    }

    @Test
    void wrongTimesStayWithdrawnWhileTheFloorPassesThem() {
        ClusterTime good = group.now();
        group.changeUnlogged();
        reportWrong(good);
        IntStream.range(0, 6).forEach(_ -> group.churn(2 * HOUR));
        ClusterTime wrong = group.now();
        group.advance(10, 0);
        group.done("mend", group.copy("mend", 1));
        compactor.settle();

        for (int hour = 0; hour < 12; hour++) {
            group.advance(hour == 0 ? 7 * 24 * HOUR - 12 * HOUR : HOUR, 0);
            compactor.settle();
            archive.withdrawals().forgetExpired(archive.view());
            assertThat(archive.view().window().contains(wrong))
                    .as("hour %d", hour)
                    .isFalse();
        }
        assertThat(view().bases().getFirst())
                .matches(view()::isCompacted)
                .matches(base -> base.time().isBefore(wrong));
    }

    @Test
    void aCopyStillMendsOnceCompactionHasSortedIt() {
        Archive large = new Archive(new MemoryStore());
        ModelGroup many = new ModelGroup(large, PLAIN, new Random(1), 1_000);
        many.done("first", many.copy("first", 1));
        large.withdrawals()
                .report(
                        new BadHistory("g", BadHistory.Kind.WRONG, many.now(), many.now()),
                        null,
                        "wrong",
                        Instant.EPOCH);
        many.advance(10, 1);
        many.done("mend", many.copy("mend", 40));
        new Compactor(large, PLAIN, 1).settle();

        assertThat(large.contents().backup("mend").orElseThrow().bases()).isEmpty();
        assertThat(large.view().window().contains(many.now())).isTrue();
    }

    @Test
    void aBaseFromTheMiddleOfACopyDoesNotMendThatCopy() {
        Base image = copyWithABaseInItsMiddle();
        group.done("full", image);
        store.delete(view().runsOf(image.manifest()).getFirst().object());

        assertThat(new DamageSearch(archive, PLAIN, new ManualClock()).missing())
                .hasSize(1);

        assertThat(archive.view().window().contains(group.now())).isFalse();
        assertThat(archive.view().imageWantedAfter(view())).isPresent();
    }

    @Test
    void norDoesItMendTheLogThatARunningCopyNeeds() {
        Base image = copyWithABaseInItsMiddle();
        store.delete(view().logRuns(image.from(), image.from().next())
                .all()
                .getFirst()
                .object());

        assertThat(new DamageSearch(archive, PLAIN, new ManualClock()).missingSince(image))
                .isNotEmpty();

        assertThat(archive.view().imageWantedAfter(view())).contains(image.from());
    }

    @Test
    void anImageThatCorrectedTheLogIsNeededByLaterBackups() {
        group.changeUnlogged();
        group.done("full", group.copy("full", 1));
        group.advance(10, 0);
        group.done("hourly");

        assertThatThrownBy(new Deletion(archive, "full")::apply)
                .isInstanceOf(Refused.class)
                .hasMessageContaining("hourly depends");
    }

    @Test
    void deletingItGivesUpItsTimesAndAsksForAnother() {
        group.changeUnlogged();
        group.done("full", group.copy("full", 1));
        ClusterTime copied = group.now();
        group.advance(10, 0);

        Deletion.Plan plan = new Deletion(archive, "full").apply();

        assertThat(plan.givenUp()).containsExactly(new Span(copied, group.now()));
        assertThat(archive.view().restorable()).isEqualTo(plan.restorable());
        assertThat(archive.view().imageWantedAfter(view())).isPresent();
    }

    @Test
    void anImageThatAgreesWithTheLogCanBeDeletedAtNoCost() {
        group.done("full", group.copy("full", 1));
        group.advance(10, 5);
        group.done("hourly");

        assertThat(new Deletion(archive, "full").apply().givenUp()).isEmpty();
        group.assertExact(group.sourcesAt(group.now()));
        assertThat(archive.withdrawals().read()).isEmpty();
    }

    @Test
    void aBackupWhoseTimeIsWithdrawnStillDependsOnItsImage() {
        group.done("hourly");
        ClusterTime hourly = group.now();
        group.advance(10, 5);
        group.done("full", group.copy("full", 1));
        archive.withdrawals()
                .withdraw(new Withdrawal(
                        ClusterTime.MIN, group.now().previous(), "db.other", "why", Instant.EPOCH, null));

        assertThatThrownBy(new Deletion(archive, "first")::apply).hasMessageContaining("hourly depends");
        new Deletion(archive, "hourly").apply();
        assertThat(new Deletion(archive, "first").apply().givenUp()).anyMatch(span -> span.contains(hourly));
    }

    @Test
    void aDamagedImageIsLeftAloneOnceThatIsKnown() {
        store.delete(
                view().runsOf(view().bases().getFirst().manifest()).getFirst().object());
        new DamageSearch(archive, PLAIN, new ManualClock()).missing();
        IntStream.range(0, 3).forEach(_ -> group.churn(2 * HOUR));
        group.done("mend", group.copy("mend", 1));

        assertThatCode(compactor::settle).doesNotThrowAnyException();
        assertThatCode(compactor::judgeSeams).doesNotThrowAnyException();
    }

    /** The fixture's second backup copied a change that no log has, and two bases were then folded from the first. */
    @Test
    void anImageThatAnEarlierReleaseHidIsReadAgain() {
        MemoryStore old = new MemoryStore();
        Fixture.unzip(Fixture.named("overtaken-image.zip").folder()).forEach(old::putIfAbsent);
        Archive opened = new Archive(old);
        GroupView before = opened.view().groups().getFirst();
        Base image = opened.contents().backup("full").orElseThrow().bases().getFirst();
        assertThat(before.layers().bases())
                .hasSizeGreaterThan(1)
                .allMatch(base -> base.line() == null && base.time().isAfter(image.time()));
        List<String> copied = documents(opened, image.time());
        assertThat(copied)
                .hasSize(20)
                .isNotEqualTo(documents(opened, image.time().previous()));

        assertThat(documents(opened, before.log().settled())).isEqualTo(copied);
        new Compactor(opened, PLAIN, 2).settle();
        assertThat(documents(opened, before.log().settled())).isEqualTo(copied);
    }

    /** During an upgrade the leader keeps the image in the ledger, and the group's old compactor keeps what hid it. */
    @Test
    void anImageWhoseLogAnEarlierReleaseExpiredOverrulesNothing() {
        MemoryStore old = new MemoryStore();
        Fixture.unzip(Fixture.named("overtaken-image.zip").folder()).forEach(old::putIfAbsent);
        Archive opened = new Archive(old);
        GroupView before = opened.view().groups().getFirst();
        ClusterTime floor = before.layers().bases().getFirst().time();
        opened.ledger().update(ledger -> ledger.withFloor(floor));
        opened.layers(PLAIN.id())
                .takeOver(2, "earlier release")
                .commit(before.layers().expiring(List.of(), floor), List.of(), List.of());
        List<Span> window = List.of(new Span(floor, before.log().settled()));
        assertThat(opened.view().restorable()).isEqualTo(window);
        List<String> folded = documents(opened, before.log().settled());

        new Compactor(opened, PLAIN, 3).settle();

        assertThat(opened.view().restorable()).isEqualTo(window);
        assertThat(documents(opened, before.log().settled())).isEqualTo(folded).hasSize(20);
    }

    @Test
    void theBasesThatHidAnImageStandInForItIfItIsDamaged() {
        MemoryStore old = new MemoryStore();
        Fixture.unzip(Fixture.named("overtaken-image.zip").folder()).forEach(old::putIfAbsent);
        Archive opened = new Archive(old);
        GroupView before = opened.view().groups().getFirst();
        Base image = opened.contents().backup("full").orElseThrow().bases().getFirst();
        old.delete(before.runsOf(image.manifest()).getFirst().object());
        new DamageSearch(opened, PLAIN, new ManualClock()).missing();

        new Compactor(opened, PLAIN, 2).settle();

        assertThat(opened.view().restorable().getLast())
                .isEqualTo(new Span(
                        before.layers().bases().getFirst().time(), before.log().settled()));
        assertThat(opened.view().window().contains(image.time())).isFalse();
        assertThat(documents(opened, before.log().settled())).hasSize(20);
    }

    @Test
    void alsoIfTheDamageIsFoundOnlyByCompaction() {
        MemoryStore old = new MemoryStore();
        Fixture.unzip(Fixture.named("overtaken-image.zip").folder()).forEach(old::putIfAbsent);
        Archive opened = new Archive(old);
        GroupView before = opened.view().groups().getFirst();
        Base image = opened.contents().backup("full").orElseThrow().bases().getFirst();
        old.delete(before.runsOf(image.manifest()).getFirst().object());

        try {
            new Compactor(opened, PLAIN, 2).settle();
        } catch (MissingObject _) {
            // It meets the damage only after it has let go of the bases that the image overrules.
        }
        new DamageSearch(opened, PLAIN, new ManualClock()).missing();

        assertThat(opened.view().window().contains(before.log().settled())).isTrue();
    }

    private static List<String> documents(Archive archive, ClusterTime time) {
        return new GroupAt(archive.store(), archive.view().groups().getFirst().sourcesAt(time))
                .documents(KeyRange.of(Runs.collection(0)))
                .map(document -> HexFormat.of().formatHex(document.bytes()))
                .toList();
    }

    private Base copyWithABaseInItsMiddle() {
        ClusterTime from = group.now();
        churnUntilABaseIsWritten();
        Base read = group.copy("full", 1);
        return new Base("g", 1, from, read.time(), read.manifest(), read.rawBytes(), read.storedBytes());
    }

    private void churnUntilABaseIsWritten() {
        ClusterTime start = group.now();
        IntStream.range(0, 2).forEach(_ -> group.churn(2 * HOUR));
        compactor.settle();
        assertThat(view().layers().bases()).anyMatch(base -> base.time().isAfter(start));
    }

    private void reportWrong(ClusterTime after) {
        archive.withdrawals()
                .report(new BadHistory("g", BadHistory.Kind.WRONG, after, group.now()), null, "wrong", Instant.EPOCH);
    }

    private GroupView view() {
        return archive.view().groups().getFirst();
    }
}
