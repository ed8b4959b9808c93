package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import cutline.archive.Archive;
import cutline.chain.Chain;
import cutline.store.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The bucket goes back between a merge's uploads and the link that names them. */
class MergeAmidPutBackTest {
    private final List<String> uploads = new ArrayList<>();
    private boolean goesBack;
    private boolean diesAtItsLink;
    private final MemoryStore store = new MemoryStore() {
        @Override
        public synchronized boolean putIfAbsent(String key, byte[] bytes) {
            if (goesBack && !key.contains(Chain.LINKS)) {
                uploads.add(key);
                if (diesAtItsLink) {
                    return true; // Lost before the link is sent.
                }
            } else if (diesAtItsLink && !uploads.isEmpty()) {
                super.putIfAbsent(key, bytes);
                throw new IllegalStateException("died");
            } else if (goesBack && !uploads.isEmpty()) {
                uploads.forEach(this::delete);
                goesBack = false;
            }
            return super.putIfAbsent(key, bytes);
        }
    };
    private final Archive archive = new Archive(store);
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 50);

    @Test
    void theMergedTimesCanStillBeRead() {
        group.done("full", group.copy("full", 1));
        group.advance(2, 10);
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
        goesBack = true;
        assertThatThrownBy(() -> {
                    for (int step = 0; goesBack && step < 10; step++) {
                        compactor.mergeLog();
                    }
                })
                .hasMessageContaining("the store has gone back");
        Verify.verify(!goesBack);

        requireExactAfterAnotherHolder();
    }

    @Test
    void evenIfTheHolderWouldNotOutliveItsLink() {
        group.done("full", group.copy("full", 1));
        group.advance(2, 10);
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
        goesBack = true;
        diesAtItsLink = true;
        assertThatThrownBy(compactor::settle).isInstanceOf(IllegalStateException.class);
        goesBack = false;
        diesAtItsLink = false;

        requireExactAfterAnotherHolder();
    }

    private void requireExactAfterAnotherHolder() {
        new Compactor(archive, ModelGroup.PLAIN, 2).settle();

        assertThatCode(() -> group.assertExact(archive.view()
                        .group(ModelGroup.PLAIN.id())
                        .orElseThrow()
                        .sourcesAt(group.now())))
                .doesNotThrowAnyException();
    }
}
