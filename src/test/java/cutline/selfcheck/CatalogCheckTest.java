package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.control.ManualClock;
import cutline.store.Fixture;
import cutline.store.MemoryStore;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** From when a collection is withdrawn whose stored definition is not its members'. */
class CatalogCheckTest {
    @Test
    void fromTheLastBackupOn() {
        Archive archive = new Archive(new MemoryStore());
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
        group.done("first", group.copy("first", 1));
        ClusterTime compared = group.now();
        group.advance(60, 5);

        assertThat(lastGoodTime(archive, ModelGroup.PLAIN)).isEqualTo(compared);
    }

    @Test
    void butNotFromBeforeTheStoresOwnLog() {
        Archive archive = new Archive(new MemoryStore());
        Base firstCopy = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10).copy("running", 1);
        CatalogCheck check =
                new CatalogCheck(archive, archive.view().groups().getFirst(), firstCopy, new ManualClock(), () -> {});

        assertThat(check.lastGoodTime().next()).isEqualTo(ClusterTime.of(ModelGroup.START, 0));
    }

    @Test
    void forAllTimesIfTheFirstReleaseMadeItsImage() throws IOException {
        Archive archive = new Archive(Fixture.named("0.1.0-every-kind").open());

        assertThat(archive.contents().lastDone()).isPresent();
        assertThat(archive.contents().groups())
                .isNotEmpty()
                .allSatisfy(group -> assertThat(lastGoodTime(archive, group)).isEqualTo(ClusterTime.MIN));
    }

    private static ClusterTime lastGoodTime(Archive archive, Group group) {
        Moment newest = Moment.newest(archive, group).orElseThrow();
        return new CatalogCheck(archive, newest.view(), newest.base(), new ManualClock(), () -> {}).lastGoodTime();
    }
}
