package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.store.MemoryStore;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReadinessTest {
    @Test
    void trialWritesAreSpreadOverManyKeysAndLeaveNothing() {
        Set<String> keys = new HashSet<>();
        MemoryStore store = new MemoryStore() {
            @Override
            public synchronized boolean putIfAbsent(String key, byte[] bytes) {
                keys.add(key);
                return super.putIfAbsent(key, bytes);
            }
        };

        for (int trial = 0; trial < 100; trial++) {
            Readiness.write(new Archive(store));
        }

        assertThat(keys).hasSizeGreaterThan(50);
        assertThat(store.list("")).isEmpty();
    }
}
