package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.base.Refused;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreCheckTest {
    @Test
    void refusesAStoreThatListsOutOfOrder() {
        MemoryStore unsorted = new MemoryStore() {
            @Override
            public synchronized List<Listed> list(String prefix, int limit) {
                return super.list(prefix, limit).reversed();
            }
        };
        assertThatThrownBy(() -> StoreCheck.requireConditionalWrites(unsorted))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("key order");
        assertThat(unsorted.list("")).isEmpty();
    }

    @Test
    void refusesAStoreThatListsFolders() {
        MemoryStore hierarchical = new MemoryStore();
        hierarchical.create("probe", new byte[0]);

        assertThatThrownBy(() -> StoreCheck.requireConditionalWrites(hierarchical))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("hierarchical namespace");
    }

    @Test
    void refusesAStoreThatLooksFirstAndWritesAfterwards() {
        MemoryStore racy = new MemoryStore() {
            @Override
            @SuppressWarnings("UnsynchronizedOverridesSynchronized") // That is its fault.
            public boolean putIfAbsent(String key, byte[] bytes) {
                if (get(key).isPresent()) {
                    return false;
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
                overwrite(key, bytes);
                return true;
            }
        };
        assertThatThrownBy(() -> StoreCheck.requireConditionalWrites(racy))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("at the same moment");
        assertThat(racy.list("")).isEmpty();
    }

    @Test
    void refusesAStoreThatOverwrites() {
        MemoryStore careless = new MemoryStore() {
            @Override
            public synchronized boolean putIfAbsent(String key, byte[] bytes) {
                overwrite(key, bytes);
                return true;
            }
        };
        ObjectStore store = new MarkedStore(careless, null);
        assertThatThrownBy(() -> StoreCheck.requireConditionalWrites(store))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("If-None-Match");
        assertThat(store.list("")).isEmpty();
    }
}
