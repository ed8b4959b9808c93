package cutline.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import com.google.common.collect.Iterables;
import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.archive.Hold;
import cutline.archive.KeepPolicy;
import cutline.archive.KeptBackup;
import cutline.archive.Manifest;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.compaction.Compactor;
import cutline.compaction.ErasureDeadline;
import cutline.compaction.ModelGroup;
import cutline.control.ManualClock;
import cutline.fold.CatalogEntry;
import cutline.fold.Unfoldable;
import cutline.kit.Given;
import cutline.past.GroupAt;
import cutline.run.KeyRange;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.selfcheck.DamageSearch;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore.Listed;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeldBackupTest {
    private static final Duration KEEP = Duration.ofDays(20);

    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 50);
    private final Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
    private ClusterTime held = ClusterTime.MIN;

    @BeforeEach
    void holdTheSecondDaysBackup() {
        group.done("first", group.copy("first", 2));
        assertThat(archive.ledger().read().leastWriter()).isNull();
        group.advance(86_400, 20);
        held = hold("held");
    }

    @Test
    void itOutlivesTheLogWithNoPolicyAndThenExpires() {
        passDays(10);

        assertThat(archive.view().keptBelowFloor()).map(KeptBackup::id).containsExactly("held");
        group.assertExact(group.sourcesAt(held));

        passDays(11);
        assertThat(archive.view().kept().backups()).isEmpty();
    }

    @Test
    void underLocksTheNewestGetsItsBasesAndIsReadFromThemAlone() {
        group.advance(10 * 86_400, 20);
        compactor.settle();
        assertThat(archive.view().kept().backups()).as("without locks").isEmpty();

        ExpiryRule locking = new ExpiryRule(archive, Duration.ofDays(7), true);
        locking.apply();
        compactor.settle();
        assertThat(locking.apply().floor()).isLessThanOrEqualTo(held);
        archive.store().list("groups/", Integer.MAX_VALUE).stream()
                .map(Listed::key)
                .filter(key -> !key.contains("/kept/held/"))
                .forEach(archive.store()::delete);

        assertThat(archive.view().restorable()).containsExactly(new Span(held, held));
        group.assertExact(
                Iterables.getOnlyElement(archive.view().groupsAt(held)).sourcesAt(held));
        assertThatThrownBy(() ->
                        new Deletion(archive, "held").plan(archive.ledger().read()))
                .as("it is the only good backup")
                .isInstanceOf(Refused.class);
    }

    @Test
    void oneThatAnOperatorWithdrewIsKeptAndTheNextStandsForItsDay() {
        archive.keptBackups().update(list -> list.withPolicy(new KeepPolicy(KEEP, Duration.ZERO, Duration.ZERO), null));
        archive.withdrawals().withdraw(new Withdrawal(held.previous(), held, null, "in doubt", Instant.EPOCH, null));
        group.advance(60, 1);
        group.done("next");

        passDays(10);

        assertThat(archive.view().keptBelowFloor()).map(KeptBackup::id).contains("held", "next");
        assertThat(archive.view().restorable()).noneMatch(span -> span.contains(held));
    }

    @Test
    void earlierReleasesStandBackAndAnErasureWaitsForIt() {
        assertThat(archive.ledger().read().leastWriter()).isEqualTo(2);
        assertThat(ErasureDeadline.after(
                        held,
                        Compactor.WEEK,
                        archive.view().kept(),
                        archive.contents().backups()))
                .isAfter(held.instant().plus(KEEP));
    }

    @Test
    void aFindingAboutOneCollectionLeavesTheOthersRestorable() {
        findWrongAndMend(ClusterTime.MIN, "db.cache");

        passDays(10);
        archive.withdrawals().forgetExpired(archive.view());

        assertThat(archive.view().about(List.of("db.c")).restorable()).anyMatch(span -> span.contains(held));
        assertThat(archive.view().about(List.of("db.cache")).restorable()).noneMatch(span -> span.contains(held));
        group.assertExact(group.sourcesAt(held));
    }

    @Test
    void soDoesDamageToOne() {
        String ofTheOther = backUpWithAnotherCollection();
        group.advance(60, 1);
        ClusterTime both = hold("both");
        List<?> before = documentsAt(both);
        archive.store().delete(ofTheOther);
        Verify.verify(new DamageSearch(archive, ModelGroup.PLAIN, new ManualClock())
                        .missing()
                        .size()
                == 1);
        Given.that(() -> assertThat(documentsAt(both)).isNotEmpty());
        group.advance(60, 0);
        group.done("mending", group.copy("mending", 1));

        passDays(10);

        Verify.verify(archive.view().kept().backup("held").isPresent());
        assertThat(archive.view().about(List.of("db.c")).restorable()).anyMatch(span -> span.contains(both));
        assertThat(archive.view().about(List.of("db.cache")).restorable()).noneMatch(span -> span.contains(both));
        assertThat(documentsAt(both)).isEqualTo(before);
        GroupAt kept = new GroupAt(archive.store(), group.sourcesAt(both));
        assertThatThrownBy(() -> kept.documents(KeyRange.of(Runs.collection(1))).toList())
                .isInstanceOf(Unfoldable.class);
    }

    @Test
    void oneOfWhichNothingCanBeReadDoesNotHoldTheFloor() {
        group.advance(60, 0);
        Base image = group.copy("second", 1);
        group.done("second", image);
        group.advance(60, 1);
        ClusterTime lost = hold("lost");
        archive.store().delete(image.manifest());
        assertThat(new DamageSearch(archive, ModelGroup.PLAIN, new ManualClock()).missing())
                .hasSize(1);
        group.advance(60, 0);
        group.done("mending", group.copy("mending", 1));

        passDays(10);

        assertThat(archive.view().kept().backups()).map(KeptBackup::id).containsExactly("held");
        assertThat(archive.ledger().read().floor()).isGreaterThan(lost);
    }

    private List<?> documentsAt(ClusterTime time) {
        return new GroupAt(archive.store(), group.sourcesAt(time))
                .documents(new KeyRange(Runs.documentKey(0, 0), Runs.documentKey(0, Integer.MAX_VALUE)))
                .map(document -> RawDocument.of(document.bytes()).decode())
                .toList();
    }

    /** Returns the object that holds that collection's documents, and nothing else. */
    private String backUpWithAnotherCollection() {
        group.advance(60, 0);
        ClusterTime now = group.now();
        CatalogEntry other = new CatalogEntry("db", "cache", Runs.collection(1), new BsonDocument(), List.of());
        Version document = new Version(
                Runs.documentKey(1, 1),
                now,
                0,
                Version.Kind.IMAGE,
                RawDocument.of(Fields.of("_id", 1)).copy());
        Base image =
                group.copy("two", 1, new Version(other.key(), now, 0, Version.Kind.IMAGE, other.toBytes()), document);
        group.done("two", image);
        return Iterables.find(
                        new Manifest(archive.store(), image.manifest()).runs(),
                        run -> run.firstKey().equals(document.key()))
                .object();
    }

    @Test
    void aDocumentThatCannotBeFoldedCostsNoOtherAndIsStillRefused() {
        group.unsetUnexamined(1000, "a: 1, a: 2");
        group.unsetUnexamined(1001, "a: 1");
        ClusterTime inDoubt = hold("in doubt");
        findWrongAndMend(held, "db.c");

        passDays(10);

        assertThat(archive.view().keptBelowFloor()).map(KeptBackup::id).contains("in doubt");
        GroupAt kept = new GroupAt(archive.store(), group.sourcesAt(inDoubt));
        assertThat(kept.lookup(List.of(Runs.documentKey(0, 1001))).toList()).hasSize(1);
        assertThatThrownBy(() -> kept.documents(KeyRange.ALL).toList()).isInstanceOf(Unfoldable.class);
    }

    @Test
    void aMendedWithdrawalDoesNotGrowOverALaterOneWhenItsImageExpires() {
        findWrongAndMend(held, "db.c");
        group.advance(60, 1);
        ClusterTime sound = hold("sound");
        group.advance(60, 1);
        group.done("later", group.copy("later", 1));

        passDays(10);

        assertThat(archive.view().restorable()).contains(new Span(sound, sound));
    }

    private void findWrongAndMend(ClusterTime lastGood, String name) {
        group.advance(60, 0);
        archive.withdrawals()
                .report(
                        new BadHistory("g", BadHistory.Kind.WRONG, lastGood, group.now()),
                        name,
                        "wrong",
                        Instant.EPOCH);
        group.advance(60, 0);
        group.done("mending", group.copy("mending", 1));
    }

    private ClusterTime hold(String id) {
        ClusterTime time = group.now();
        archive.begin(id);
        archive.decide(new Outcome(id, time, null, time.instant(), false, 0, 0, 0, List.of())
                .withHold(new Hold("audit", KEEP)));
        return time;
    }

    private void passDays(int days) {
        for (int day = 0; day < days; day++) {
            group.advance(86_400, 20);
            group.done("daily" + group.now().seconds());
            compactor.settle();
        }
    }
}
