package cutline.retention;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Span;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that answers some listings with nothing, for a while, costs no history. */
class EmptyListingTest {
    private static final int DAY = 86_400;

    private String hidden = "nothing";
    private final MemoryStore store = new MemoryStore() {
        @Override
        public synchronized List<Listed> list(String prefix, int limit) {
            return prefix.startsWith(hidden) ? List.of() : super.list(prefix, limit);
        }
    };
    private final Archive archive = new Archive(store);
    private final ModelGroup group = new ModelGroup(archive, PLAIN, new Random(1), 50);
    private final Compactor compactor = new Compactor(archive, PLAIN, 1);

    @ParameterizedTest
    @ValueSource(strings = {"groups/", "groups/g/log/", "groups/g/layers/"})
    void noBaseOrLayerIsLetGo(String folder) {
        group.done("first", group.copy("first", 1));
        group.churn(DAY);
        for (int day = 1; day < 11; day++) {
            group.advance(DAY, 2);
            group.done("day" + day, day == 9 ? new Base[] {group.copy("day9", 1)} : new Base[0]);
            compactor.settle();
        }
        List<Span> before = archive.view().restorable();

        hidden = folder;
        new ExpiryRule(archive, Compactor.WEEK).apply();
        compactor.writeBase();
        hidden = "nothing";

        assertThat(archive.view().restorable()).isEqualTo(before);
        assertThat(archive.contents().backup("day9").orElseThrow().bases()).hasSize(1);
        group.assertExact(group.sourcesAt(before.getFirst().from()));
    }
}
