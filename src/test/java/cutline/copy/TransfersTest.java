package cutline.copy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.store.ForwardingStore;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransfersTest {
    @Test
    void largeRunsAreNotAllAskedForBeforeTheLinkHasCarriedOne() {
        AtomicInteger asked = new AtomicInteger();
        AtomicInteger askedBeforeFirstReply = new AtomicInteger();
        ObjectStore source = new ForwardingStore(new MemoryStore()) {
            @Override
            public Optional<byte[]> get(String key) {
                asked.incrementAndGet();
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
                askedBeforeFirstReply.compareAndSet(0, asked.get());
                return super.get(key);
            }
        };

        try (Transfers transfers = new Transfers(source, new MemoryStore(), (_, _) -> {})) {
            transfers.copy(IntStream.range(0, 4)
                    .mapToObj(run -> new Transfers.Run("run-" + run, 8 << 20))
                    .toList());
        }

        assertThat(askedBeforeFirstReply).hasValue(1);
    }
}
