package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.KeepPolicy;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.PastRenames;
import cutline.control.Silence;
import cutline.oplog.Namespaces;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RenameRecorderTest {
    private static final KeepPolicy MONTHLY = new KeepPolicy(Duration.ZERO, Duration.ZERO, Duration.ofDays(400));

    private final Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
    private final RenameRecorder recorder = new RenameRecorder(control, ModelGroup.PLAIN);

    @Test
    void eachIsRecordedOnceAndBeforeAnyBackupIsKept() {
        group.done("first", group.copy("first", 1));
        group.rename("db.c", "db.people");
        assertThat(recordedBy(recorder)).containsExactly("db.people");

        archive.keptBackups().update(list -> list.withPolicy(MONTHLY, null));
        assertThat(recordedBy(recorder)).containsExactly("db.people");
        group.rename("db.people", "db.crew");
        group.markExcluded();

        assertThat(recordedBy(recorder)).containsExactly("db.crew", "db.people");
        assertThat(recordedBy(new RenameRecorder(control, ModelGroup.PLAIN))).containsExactly("db.crew", "db.people");
        assertThat(new PastRenames(control).all())
                .allMatch(rename -> rename.collection().equals(group.snapshot().collection()));
    }

    @Test
    void theyOutlastTheLogOfAClusterThatHasLeftAStore() {
        new EarlierStores(control).noteLeaving(new StoreAddress("backups", "left", "http://127.0.0.1:1"));
        group.done("first", group.copy("first", 1));
        group.rename("db.c", "db.people");
        recorder.catchUp(archive);
        archive.ledger().update(ledger -> ledger.withFloor(group.now()));
        group.rename("db.people", "db.crew");

        assertThat(recordedBy(recorder)).containsExactly("db.crew", "db.people");
    }

    @Test
    void aDropIsRecordedToo() {
        archive.keptBackups().update(list -> list.withPolicy(MONTHLY, null));
        group.done("first", group.copy("first", 1));
        group.dropStaging();

        assertThat(recordedBy(recorder)).containsExactly((String) null);
    }

    @Test
    void aWorkingCollectionThatTakesAUsersNameCountsAsACreation() {
        archive.keptBackups().update(list -> list.withPolicy(MONTHLY, null));
        group.done("first", group.copy("first", 1));
        group.rename("db." + Namespaces.STAGING_PREFIX + "0123456789abcdef." + UUID.randomUUID(), "db.people");

        assertThat(recordedBy(recorder)).containsExactly("db.people");
        assertThat(new PastRenames(control).all()).allMatch(rename -> rename.from() == null);
    }

    private List<String> recordedBy(RenameRecorder holder) {
        holder.catchUp(archive);
        return new PastRenames(control)
                .all().stream().map(PastRenames.Rename::to).toList();
    }
}
