package cutline.archive;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.store.MemoryStore;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class GroupViewTest {
    private Runnable afterReadingAhead = () -> {};

    @Test
    void theLogIsNeverBehindTheLayersThoughBothMoveWhileTheyAreRead() {
        Archive archive = new Archive(new MemoryStore() {
            @Override
            public <R> Future<R> ahead(Supplier<R> calls) {
                R result = calls.get();
                Runnable meanwhile = afterReadingAhead;
                afterReadingAhead = () -> {};
                meanwhile.run();
                return CompletableFuture.completedFuture(result);
            }
        });
        ModelGroup group = new ModelGroup(archive, PLAIN, new Random(1), 10);
        Compactor compactor = new Compactor(archive, PLAIN, 1);
        LedgerState ledger = archive.contents();
        afterReadingAhead = () -> {
            group.advance(2, 5);
            compactor.settle();
        };

        GroupView view = archive.group(PLAIN, ledger);

        assertThat(view.layers().reached()).isEqualTo(group.now());
        assertThat(view.log().settled()).isEqualTo(group.now());
    }
}
