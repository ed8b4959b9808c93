package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.base.SystemClock;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HedgedReadsTest {
    private final HedgedReads reads = new HedgedReads();

    @Test
    void aReadThatHangsIsSentAgainAndThenEnded() throws InterruptedException {
        CountDownLatch ended = new CountDownLatch(1);
        Supplier<String> hanging = () -> {
            try {
                return after(Duration.ofDays(1));
            } finally {
                ended.countDown();
            }
        };

        assertThat(read(1 << 20, hanging, () -> "second")).isEqualTo("second");
        ended.await();
    }

    @Test
    void aSecondReadThatIsRefusedDoesNotFailTheFirst() {
        CountDownLatch refused = new CountDownLatch(1);
        Supplier<String> slow = () -> {
            Uninterruptibles.awaitUninterruptibly(refused);
            return after(Duration.ofMillis(100));
        };

        assertThat(read(1 << 20, slow, () -> {
                    refused.countDown();
                    throw new StoreUnavailable("SlowDown", null);
                }))
                .isEqualTo("first");
    }

    @Test
    void onlyAFewReadsAreSentTwice() {
        read(1 << 20, () -> after(Duration.ofDays(1)), () -> "second");

        assertThat(read(1, () -> after(Duration.ofMillis(1500)), () -> "second"))
                .isEqualTo("first");
    }

    private String read(int bytes, Supplier<String> first, Supplier<String> second) {
        AtomicInteger sent = new AtomicInteger();
        return reads.read(bytes, () -> (sent.incrementAndGet() == 1 ? first : second).get());
    }

    private static String after(Duration delay) {
        new SystemClock().sleep(delay);
        return "first";
    }
}
