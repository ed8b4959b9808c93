package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.KeepPolicy;
import cutline.archive.KeptBackup;
import cutline.archive.Withdrawal;
import cutline.base.OldWording;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.selfcheck.KeptBaseSearch;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LossesTest {
    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);

    @Test
    void aKeptBackupThatHasLostAnObjectCountsUntilAnOperatorWithdrawsItToo() {
        KeptBackup kept = keepFirstBackup();
        assertThat(losses().count()).isZero();

        archive.store().delete(kept.outcome().bases().getFirst().manifest());
        assertThat(new KeptBaseSearch(archive, ModelGroup.PLAIN, clock).missing())
                .hasSize(1);
        assertThat(losses().spoiled()).containsExactly("first");

        archive.withdrawals()
                .withdraw(new Withdrawal(
                        kept.time().previous(),
                        kept.time(),
                        null,
                        OldWording.BY_OPERATOR + "ann",
                        clock.now(),
                        null,
                        Withdrawal.Ground.OPERATOR));
        assertThat(losses().count()).isZero();
    }

    private KeptBackup keepFirstBackup() {
        KeepPolicy monthly = new KeepPolicy(Duration.ZERO, Duration.ZERO, Duration.ofDays(400));
        archive.keptBackups().update(list -> list.withPolicy(monthly, null));
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
        group.done("first", group.copy("first", 1));
        for (int day = 0; day < 10; day++) {
            group.advance(86_400, 5);
            group.done("daily" + day);
            compactor.settle();
        }
        return archive.view().keptBelowFloor().getFirst();
    }

    private Losses losses() {
        return Losses.of(control, new StoreAddress("backups", "", "http://127.0.0.1:1"), archive.view());
    }
}
