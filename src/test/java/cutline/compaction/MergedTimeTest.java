package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.store.MemoryStore;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A time that the layers cover is read without the log's later links. */
class MergedTimeTest {
    private static final String GROUP = ModelGroup.PLAIN.id();

    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 50);

    @Test
    void onlyALaterTimeNeedsTheUnmergedLinks() {
        group.done("full", group.copy("full", 1));
        group.advance(2, 10);
        new Compactor(archive, ModelGroup.PLAIN, 1).settle();
        ClusterTime merged = group.now();
        for (int i = 0; i < 5; i++) {
            group.advance(2, 10);
        }
        GroupView view = archive.view().group(GROUP).orElseThrow();
        assertThat(view.layers().reached()).isEqualTo(merged);

        long before = store.requests();
        view.sourcesAt(merged);
        assertThat(store.requests()).isEqualTo(before);

        group.assertExact(view.sourcesAt(merged));
        group.assertExact(view.sourcesAt(merged.next()));
    }
}
