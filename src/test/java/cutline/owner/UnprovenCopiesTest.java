package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.archive.Outcome;
import cutline.archive.Withdrawal;
import cutline.backup.BackupFinisher;
import cutline.base.ClusterTime;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UnprovenCopiesTest {
    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Archive store = new Archive(new MemoryStore());
    private final Archive olderCopy = new Archive(new MemoryStore());
    private final ModelGroup group = backedUpTo(store);
    private final ModelGroup afterMove = backedUpTo(olderCopy);

    @Test
    void aStoreThatLacksAFullCopyWithdrawsItsTimesUntilItHasItsOwn() {
        ClusterTime before = group.now();
        group.changeUnlogged();
        ClusterTime full = fullBackup();
        compareWithLog();

        reconcile(olderCopy);
        afterMove.advance(600, 3);

        assertThat(store.withdrawals().read()).isEmpty();
        assertThat(olderCopy.view().window().contains(before)).isTrue();
        assertThat(olderCopy.view().window().contains(full)).isFalse();
        assertThat(olderCopy
                        .withdrawals()
                        .imageWantedAfter(olderCopy.view().groups().getFirst()))
                .isPresent();
        afterMove.done("again", afterMove.copy("again", 1));
        reconcile(olderCopy);
        assertThat(olderCopy.view().window().contains(afterMove.now())).isTrue();
    }

    @Test
    void oneThatAgreedWithTheLogIsNotMissed() {
        fullBackup();
        compareWithLog();

        reconcile(olderCopy);

        assertThat(olderCopy.withdrawals().read()).isEmpty();
    }

    @Test
    void norIsOneFromAMemberThatCannotHaveRunStandalone() {
        fullBackup(true);

        reconcile(olderCopy);

        assertThat(olderCopy.withdrawals().read()).isEmpty();
    }

    @Test
    void anyOtherThatWasLostBeforeItCouldBeComparedIs() {
        group.changeUnlogged();
        ClusterTime full = fullBackup();

        reconcile(olderCopy);
        afterMove.advance(600, 3);

        assertThat(olderCopy.view().window().contains(full)).isFalse();
    }

    @Test
    @ExpectedFailure("A bucket that goes back can cost times that are right")
    void oneThatHeldOnlyWhatTheLogHasCostsNoTimeHoweverSoonItIsLost() {
        ClusterTime full = fullBackup();
        // The same writes reach the older store's log. No backup there enters this copy.
        afterMove.copy("unused", 1);
        afterMove.advance(2, 1);
        afterMove.advance(600, 3);
        Given.that(() -> group.assertExact(afterMove.sourcesAt(full)));
        Verify.verify(olderCopy.view().window().contains(full));

        reconcile(olderCopy);

        assertThat(olderCopy.view().window().contains(full)).isTrue();
    }

    @Test
    void aFindingAndTheCopyThatMendedItReachTheClusterBeforeTheResult() {
        ClusterTime lastGood = group.now();
        group.changeUnlogged();
        BadHistory bad = new BadHistory("g", BadHistory.Kind.WRONG, lastGood, group.now());
        store.withdrawals().report(bad, "db.c", "an index differs", clock.now());
        group.advance(2, 1);
        store.begin("hourly");
        List<Base> image = List.of(group.copy("image", 1));
        new BackupFinisher(control, store)
                .end(new Outcome("hourly", group.now(), null, group.now().instant(), false, 0, 0, 0, image));

        new StoreRecords(control, olderCopy).reconcile();
        reconcile(olderCopy);

        assertThat(olderCopy.withdrawals().read()).map(Withdrawal::only).containsExactly("db.c", null);
    }

    private ClusterTime fullBackup() {
        return fullBackup(false);
    }

    private ClusterTime fullBackup(boolean allLogged) {
        store.begin("full");
        Base image = group.copy("image", 1);
        group.advance(2, 1);
        new BackupFinisher(control, store)
                .end(
                        new Outcome("full", group.now(), null, group.now().instant(), true, 0, 0, 0, List.of(image)),
                        allLogged ? List.of(image) : List.of());
        return group.now();
    }

    private void compareWithLog() {
        reconcile(store);
        new Compactor(store, ModelGroup.PLAIN, 1, 40_000).judgeSeams();
        reconcile(store);
    }

    private void reconcile(Archive archive) {
        new UnprovenCopies(control, archive).reconcile(ModelGroup.PLAIN, clock.now());
    }

    private static ModelGroup backedUpTo(Archive archive) {
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 50);
        group.done("first", group.copy("first", 1));
        group.advance(60, 3);
        return group;
    }
}
