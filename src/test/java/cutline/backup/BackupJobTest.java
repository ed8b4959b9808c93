package cutline.backup;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.image.ImageRequest;
import cutline.job.HeldLease;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BackupJobTest {
    private static final String ID = "b1";

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup model = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);

    @Test
    void aCollectionThatIsIncludedAfterItsGroupWasDoneIsCopiedByThatBackup() {
        control.settings()
                .put(
                        Rows.ONLY,
                        new Settings(new StoreAddress("bucket", "", null), null, Duration.ofDays(7), true, null));
        archive.exclusions().set(List.of("shop.orders"));
        model.done("first", model.copy("first", 1));
        Operation backup = Backups.operation(ID, "ann", clock.now(), new BackupRequest(false, 0));
        Backups.start(control, backup);
        HeldLease lease = new HeldLease(
                control,
                clock,
                control.leases().claim(ID, ModelGroup.PLAIN, "host", "run").orElseThrow());

        new BackupJob(backup, new IncludingLate(), control, archive, clock).run(lease);

        Outcome outcome = archive.outcome(ID).orElseThrow();
        assertThat(outcome.isDone()).isTrue();
        assertThat(outcome.bases()).hasSize(1);
        assertThat(outcome.reason()).isNull();
    }

    /** The list is emptied while the leader waits for the shards. */
    private final class IncludingLate implements Source {
        @Override
        public List<String> shards() {
            archive.exclusions().set(List.of());
            return List.of();
        }

        @Override
        public long exclusionsVersion() {
            return archive.exclusions().read().version();
        }

        @Override
        public boolean lacksIncludedCollection(ClusterTime time, HeldLease heldLease) {
            return archive.exclusions().read().names().isEmpty();
        }

        @Override
        public Group group() {
            return ModelGroup.PLAIN;
        }

        @Override
        public ClusterTime freshTime() {
            model.advance(1, 1);
            return model.now();
        }

        @Override
        public void requireRestorable(HeldLease heldLease) {}

        @Override
        public List<String> compareCatalog() {
            return List.of();
        }

        @Override
        public Base copy(ImageRequest request, HeldLease heldLease) {
            return model.copy("model", 1);
        }
    }
}
