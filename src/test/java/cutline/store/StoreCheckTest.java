package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Refused;
import org.junit.jupiter.api.Test;

class StoreCheckTest {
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
