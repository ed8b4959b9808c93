package cutline.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import cutline.archive.Archive;
import cutline.compaction.ModelGroup;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RemovalTest {
    @Test
    void noSingleListingThatComesBackEmptyCostsAnImage() {
        boolean struck = true;
        for (int listing = 1; struck; listing++) {
            OneEmptyListing store = new OneEmptyListing();
            Archive archive = new Archive(store);
            ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 20);
            group.done("only", group.copy("only", 2));
            store.untilEmpty = listing;

            Throwable thrown = catchThrowable(() -> Removal.ofGarbage(archive));

            struck = store.untilEmpty <= 0;
            store.untilEmpty = 0;
            assertThat(struck || thrown == null).isTrue();
            group.assertExact(group.sourcesAt(group.now()));
        }
    }

    private static final class OneEmptyListing extends MemoryStore {
        private int untilEmpty;

        @Override
        public synchronized List<Listed> list(String prefix, int limit) {
            return --untilEmpty == 0 ? List.of() : super.list(prefix, limit);
        }
    }
}
