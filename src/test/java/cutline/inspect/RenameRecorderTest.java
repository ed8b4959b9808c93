package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.KeepPolicy;
import cutline.archive.Membership;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.PastRenames;
import cutline.control.Silence;
import cutline.oplog.Namespaces;
import cutline.store.MemoryStore;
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
    void theyOutlastTheLogAsACopyOfTheStoreMay() {
        group.done("first", group.copy("first", 1));
        group.rename("db.c", "db.people");
        recorder.catchUp(archive);
        archive.ledger().update(ledger -> ledger.withFloor(group.now()));
        group.rename("db.people", "db.crew");

        assertThat(recordedBy(recorder)).containsExactly("db.crew", "db.people");
    }

    @Test
    void aDropIsRecordedWithALastNameThatNoRecordHas() {
        group.done("first", group.copy("first", 1));
        UUID dropped = group.snapshot().collection();
        group.dropAndCreate();
        group.dropAndCreate();

        assertThat(recordedBy(recorder)).containsExactlyInAnyOrder(null, null, "db.c", "db.c", "db.c");
        assertThat(new PastRenames(control).all())
                .filteredOn(each -> "db.c".equals(each.from()))
                .extracting(PastRenames.Rename::collection)
                .containsExactly(dropped);
    }

    @Test
    void aDropWhoseNameNothingShowsIsLeftInDoubt() {
        group.done("first", group.copy("first", 1));
        group.dropStaging();

        assertThat(recordedBy(recorder)).isEmpty();
    }

    @Test
    void whatOnlyOneSideOfAGapHasIsRecorded() {
        group.done("first", group.copy("first", 1));
        UUID original = group.snapshot().collection();
        group.moveInAGap();
        assertThat(recordedBy(recorder)).isEmpty();
        group.done("second", group.copy("second", 1));

        recorder.catchUp(archive);

        assertThat(new PastRenames(control).all())
                .extracting(PastRenames.Rename::collection)
                .containsExactly(group.snapshot().collection(), original);
    }

    @Test
    void theLeadingGroupRecordsThoseOfARemovedShard() {
        Archive sharded = new Archive(new MemoryStore());
        Group config = new Group("c", "config", "config", Group.Role.CONFIG);
        ModelGroup leader = new ModelGroup(sharded, config, new Random(3), 1);
        ModelGroup shard = new ModelGroup(sharded, new Group("s", "s", "s", Group.Role.SHARD), new Random(4), 10);
        shard.rename("db.c", "db.people");
        leader.setShards(
                List.of(new Membership("s", ClusterTime.MIN, shard.now().next())));
        leader.advance(3_600, 0);

        new RenameRecorder(control, config).catchUp(sharded);

        assertThat(new PastRenames(control).all())
                .extracting(PastRenames.Rename::to)
                .contains("db.people");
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
