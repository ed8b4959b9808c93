package cutline.backup;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReimageTest {
    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
    private final Reimage reimage = new Reimage(ModelGroup.PLAIN, control, clock);

    @BeforeEach
    void backUp() {
        control.settings()
                .put(
                        Rows.ONLY,
                        new Settings(new StoreAddress("bucket", "", null), null, Duration.ofDays(7), true, null));
        group.done("first", group.copy("first", 1));
        group.advance(10, 1);
        group.done("hourly");
        assertThat(started()).isEmpty();
    }

    @Test
    void anImageThatIsDeletedIsFollowedByAnother() {
        archive.ledger()
                .update(ledger -> ledger.withBackups(List.of(ledger.backups().getLast())));

        assertThat(started()).isPresent();
    }

    @Test
    void thereIsNoWaitAfterABackupThatCopiedTheGroup() {
        reportBad();
        String backup = started().orElseThrow();
        group.advance(1, 1);
        finish(backup, group.copy(backup, 1));
        reportBad();

        assertThat(started()).isPresent();
    }

    /** An agent of an earlier release does not know that the history is bad, and copies nothing. */
    @Test
    void oneThatDidNotCopyItIsNotRepeatedAtOnce() {
        reportBad();
        finish(started().orElseThrow());

        assertThat(started()).isEmpty();
        clock.sleep(Duration.ofMinutes(6));
        assertThat(started()).isPresent();
    }

    private void reportBad() {
        group.advance(1, 1);
        BadHistory bad = new BadHistory(ModelGroup.PLAIN.id(), BadHistory.Kind.WRONG, ClusterTime.MAX, group.now());
        archive.withdrawals().report(bad, null, "a reason", clock.now());
    }

    private Optional<String> started() {
        reimage.startIfNeeded(archive);
        return control.operations().running().map(Operation::id);
    }

    private void finish(String backup, Base... bases) {
        group.done(backup, bases);
        control.operations()
                .finish(BackupFinisher.resultOf(archive.outcome(backup).orElseThrow()));
    }
}
