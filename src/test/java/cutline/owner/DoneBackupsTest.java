package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Hold;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.backup.BackupFinisher;
import cutline.base.ClusterTime;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.retention.Deletion;
import cutline.retention.ExpiryRule;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DoneBackupsTest {
    private static final StoreAddress OWN = new StoreAddress("backups", "own", "http://127.0.0.1:1");
    private static final StoreAddress OTHER = new StoreAddress("backups", "other", "http://127.0.0.1:1");
    private static final Hold HOLD = new Hold("audit", Duration.ofDays(36_500));

    private final Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
    private final Archive store = new Archive(new MemoryStore());
    private final Archive olderCopy = new Archive(new MemoryStore());
    private final Archive empty = new Archive(new MemoryStore());
    private final ModelGroup group = backedUpTo(store);
    private final ModelGroup afterMove = backedUpTo(olderCopy);

    @BeforeEach
    void takeAHeldBackupAndAnother() {
        control.settings().put(Rows.ONLY, new Settings(OWN, null, Compactor.WEEK, true, null));
        backUp(store, group, "held", HOLD);
        backUp(store, group, "hourly", null);
    }

    @Test
    void aStoreThatLacksAHeldBackupGetsItBeforeTheNextAndKeepsIt() {
        compare(OWN, olderCopy);
        assertThat(lostFrom(OWN)).as("while its log catches up").isEmpty();
        afterMove.advance(600, 3);

        backUp(olderCopy, afterMove, "next", null);
        passTenDays(olderCopy, afterMove);

        assertThat(olderCopy.view().keptBelowFloor())
                .map(kept -> kept.outcome().hold())
                .containsExactly(HOLD);
        compare(OWN, olderCopy);
        assertThat(lostFrom(OWN)).isEmpty();
    }

    @Test
    void whatWasExcludedBeforeThatStoreCaughtUpIsWithdrawnThereAlone() {
        olderCopy.exclusions().set(List.of("db.c"));
        afterMove.markExcluded();
        afterMove.advance(600, 0);
        olderCopy.exclusions().set(List.of());

        new DoneBackups(control, OTHER, olderCopy).giveBack();

        ClusterTime time =
                olderCopy.contents().backup("held").map(Outcome::time).orElseThrow();
        assertThat(olderCopy.withdrawals().read()).singleElement().satisfies(withdrawn -> {
            assertThat(withdrawn.only()).isEqualTo("db.c");
            assertThat(withdrawn.span()).isEqualTo(new Span(time, time));
            assertThat(withdrawn.isForKeptBackup())
                    .as("and so not held against the store that was left")
                    .isTrue();
        });
    }

    @Test
    void aWipeIsALossUntilAnOperatorAcceptsIt() {
        compare(OWN, empty);
        ModelGroup afresh = new ModelGroup(empty, ModelGroup.PLAIN, new Random(1), 10);
        afresh.advance(600, 1);
        afresh.done("afresh", afresh.copy("afresh", 1));
        backUp(empty, afresh, "next", null);
        assertThat(lostFrom(OWN)).containsExactly("held", "hourly");

        DoneBackups.giveUp(control, "hourly");
        compare(OWN, empty);

        assertThat(lostFrom(OWN)).containsExactly("held");
    }

    @Test
    void orUntilTheObjectsAreBack() {
        compare(OWN, empty);
        compare(OWN, store);

        assertThat(lostFrom(OWN)).isEmpty();
    }

    @Test
    void aMoveToAnEmptyStoreLosesNothing() {
        compare(OTHER, empty);

        assertThat(lostFrom(OTHER)).isEmpty();
    }

    @Test
    void oneThatWasDeletedWithoutTheClusterIsNeitherLostNorGivenBack() {
        new Deletion(store, "held").apply();

        backUp(store, group, "next", null);

        assertThat(store.contents().backup("held")).isEmpty();
        assertThat(lostFrom(OWN)).isEmpty();
    }

    @Test
    void norIsItLostIfTheFloorPassesItAtOnce() {
        new Deletion(store, "held").apply();
        group.advance(10 * 86_400, 5);
        group.done("later");
        group.advance(10 * 86_400, 5);
        group.done("latest");

        new ExpiryRule(store, Compactor.WEEK).apply(_ -> {}, new DoneBackups(control, OWN, store)::compareIfInUse);
        compare(OWN, store);

        assertThat(store.ledger().read().floor())
                .isGreaterThan(store.outcome("held").orElseThrow().time());
        assertThat(lostFrom(OWN)).isEmpty();
    }

    @Test
    void oneThatDamageKeptFromGettingItsOwnBasesIsLost() {
        store.store().delete(store.view().groups().getFirst().bases().getFirst().manifest());
        BadHistory damage = new BadHistory("g", BadHistory.Kind.DAMAGED, ClusterTime.MIN, group.now());
        store.withdrawals().report(damage, null, "an object is missing", Instant.EPOCH);
        group.advance(60, 1);
        group.done("mending", group.copy("mending", 1));

        passTenDays(store, group);
        compare(OWN, store);

        assertThat(lostFrom(OWN)).containsExactly("held");
    }

    @Test
    void aLabelOutlastsAMoveToACopyWhoseLogIsFarBehind() {
        backUp(store, group, "labelled", new Hold("deploy", Duration.ZERO));
        compare(OTHER, olderCopy);
        afterMove.advance(600, 3);

        new DoneBackups(control, OTHER, olderCopy).giveBack();

        assertThat(olderCopy.contents().backup("labelled").flatMap(Outcome::label))
                .contains("deploy");
    }

    private void backUp(Archive archive, ModelGroup source, String id, Hold hold) {
        source.advance(60, 1);
        archive.begin(id);
        new BackupFinisher(control, archive)
                .end(new Outcome(id, source.now(), null, source.now().instant(), false, 0, 0, 0, List.of())
                        .withHold(hold));
    }

    private void compare(StoreAddress address, Archive archive) {
        new DoneBackups(control, address, archive).compare();
    }

    private List<String> lostFrom(StoreAddress address) {
        return DoneBackups.lostFrom(control, address).stream().map(Outcome::id).toList();
    }

    private static void passTenDays(Archive archive, ModelGroup source) {
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
        for (int day = 0; day < 10; day++) {
            source.advance(86_400, 5);
            source.done("daily" + day);
            compactor.settle();
        }
    }

    private static ModelGroup backedUpTo(Archive archive) {
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
        group.done("first", group.copy("first", 1));
        return group;
    }
}
