package cutline.log;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Exclusions;
import cutline.archive.KeepPolicy;
import cutline.backup.BackupRequest;
import cutline.backup.Backups;
import cutline.base.ClusterTime;
import cutline.control.BackupRules;
import cutline.control.ControlSnapshot;
import cutline.fold.CatalogEdit;
import cutline.run.Key;
import cutline.run.Version;
import cutline.store.MemoryStore;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ExclusionMarksTest {
    private static final UUID CACHE = new UUID(1, 1);

    private final Exclusions stored = new Archive(new MemoryStore()).exclusions();
    private ControlSnapshot control = ControlSnapshot.EMPTY;

    @Test
    void oneMarkStandsUntilTheCollectionChanges() {
        ExclusionMarks marks = marks();

        assertThat(marks.isNeeded(mark(5))).isTrue();
        assertThat(marks.isNeeded(mark(6))).isFalse();
        assertThat(marks.isNeeded(mark(4))).as("of a prepared transaction").isTrue();
        for (Version.Kind kind : List.of(Version.Kind.DDL, Version.Kind.DELETE)) {
            assertThat(marks.isNeeded(
                            new Version(Key.ofCatalogEntry(CACHE), ClusterTime.of(7, 0), 0, kind, new byte[0])))
                    .isTrue();
            assertThat(marks.isNeeded(mark(8))).isTrue();
        }
    }

    @Test
    void noSliceLeavesAWriteOutByAListThatHasBeenReplaced() {
        ExclusionMarks marks = marks();
        marks.isNeeded(mark(5));
        assertThat(marks.isOutdated()).isFalse();

        stored.set(List.of());
        marks.isNeeded(mark(6));

        assertThat(marks.isOutdated())
                .as("with no word from the control tables")
                .isTrue();
    }

    @Test
    void aNewNameIsNoticedThroughTheControlTables() {
        ExclusionMarks marks = marks();

        stored.set(List.of("scratch"));
        control = new ControlSnapshot(
                null, BackupRules.NONE.storing(KeepPolicy.NONE, List.of("scratch")), null, List.of());

        assertThat(marks.isOutdated()).isTrue();
    }

    @Test
    void whileABackupRunsEachSliceHasItsMark() {
        ExclusionMarks marks = marks();
        control = new ControlSnapshot(
                null,
                BackupRules.NONE,
                Backups.operation("b", "an older agent", Instant.EPOCH, new BackupRequest(true, 0)),
                List.of());
        marks.isNeeded(mark(5));

        assertThat(marks.isOutdated()).isFalse();
        assertThat(marks.isNeeded(mark(6))).isTrue();
    }

    @Test
    void aMarkFollowsTheLastWriteThatIsLeftOutOfAWorkingCollection() {
        ExclusionMarks marks = marks();
        marks.collections().contains("shop.tmp.agg_out." + CACHE, () -> CACHE, ClusterTime.MIN);

        List.of(5, 6, 7).forEach(second -> marks.isNeeded(mark(second)));

        assertThat(marks.takeLastOfWorking()).extracting(Version::time).containsExactly(mark(7).time());
        assertThat(marks.takeLastOfWorking()).isEmpty();
    }

    private ExclusionMarks marks() {
        stored.set(List.of("shop.cache"));
        return new ExclusionMarks(stored, () -> control, (_, _, _, _) -> true);
    }

    private static Version mark(int second) {
        return CatalogEdit.exclusion(CACHE, ClusterTime.of(second, 0), 0);
    }
}
