package cutline.past;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.store.MemoryStore;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class HeirsTest {
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);

    @Test
    void damageToAnOlderBaseLeavesWhatTheLaterOneShows() {
        Base older = group.copy("first", 1);
        group.done("first", older);
        ClusterTime since = group.now();
        group.advance(60, 1);
        group.done("second", group.copy("second", 1));
        group.rename("db.c", "db.people");
        archive.store().delete(older.manifest());
        UUID collection = group.snapshot().collection();

        Heirs heirs = new Heirs(ClusterAt.of(archive.view(), group.now()), since);

        assertThat(heirs.of(collection, new Name("db", "c"))).containsExactly(collection);
    }
}
