package cutline.standby.mirror;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.GroupView;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.run.RunReader;
import cutline.store.MemoryStore;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two logs have one beginning and no election, as after memory snapshots were put back with the bucket. */
class LastChangeTest {
    private final Source seen = new Source();
    private final Source putBack = new Source();

    @ParameterizedTest
    @CsvSource({"100,100,true", "0,0,true", "100,101,false", "100,0,false", "0,101,false"})
    void itTellsAnotherHistoryWithinOneTerm(int seenId, int otherId, boolean same) {
        LastChange common = seen.lastChange(null);
        seen.insertAndIdle(seenId);
        putBack.insertAndIdle(otherId);
        LastChange last = seen.lastChange(common);
        putBack.group.advance(60, 20);

        assertThat(putBack.has(common)).isTrue();
        assertThat(putBack.has(last)).isEqualTo(same);
        putBack.group.churn(7_200);
        new Compactor(putBack.archive, PLAIN, 1).settle();
        assertThat(putBack.view().layers().layers()).isNotEmpty();
        assertThat(putBack.has(common)).isTrue();
        assertThat(putBack.has(last)).isEqualTo(same);
    }

    @Test
    void compactionNeverMakesALogLookLikeAnother() {
        Compactor compactor = new Compactor(seen.archive, PLAIN, 1);
        LastChange last = seen.lastChange(null);
        for (int step = 0; step < 40; step++) {
            seen.group.advance(600, step % 3 * 10);
            compactor.settle();
            assertThat(seen.has(last)).isTrue();
            seen.group.advance(1, step % 4);
            last = seen.lastChange(last);
        }
    }

    private static final class Source {
        final Archive archive = new Archive(new MemoryStore());
        final RunReader reader = new RunReader(archive.store());
        final ModelGroup group = new ModelGroup(archive, PLAIN, new Random(1), 20);

        Source() {
            group.done("first", group.copy("first", 1));
            group.advance(10, 5);
        }

        /** Zero inserts nothing. */
        void insertAndIdle(int id) {
            if (id != 0) {
                group.insert(id);
            }
            group.advance(10, 0);
        }

        LastChange lastChange(@Nullable LastChange known) {
            return LastChange.of(view(), reader, known, group.now(), () -> {});
        }

        boolean has(LastChange last) {
            return last.standsIn(view(), reader, () -> {});
        }

        GroupView view() {
            return archive.view().groups().getFirst();
        }
    }
}
