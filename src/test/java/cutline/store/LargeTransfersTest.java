package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.control.ManualClock;
import cutline.lab.sandbox.Await;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Forty reads of 2 MiB, of which the test answers all that are open in each round. */
class LargeTransfersTest {
    private static final int READS = 40;

    private final ManualClock clock = new ManualClock();
    private final LargeTransfers downloads = new LargeTransfers(clock);
    private final Queue<CountDownLatch> open = new ConcurrentLinkedQueue<>();
    private final AtomicInteger failures = new AtomicInteger();
    private volatile boolean down;
    private List<Thread> readers = List.of();

    @BeforeEach
    void ask() {
        readers = Stream.generate(() -> Thread.ofVirtual().start(this::read))
                .limit(READS)
                .toList();
        settle(2);
    }

    @AfterEach
    void stop() {
        readers.forEach(Thread::interrupt);
        open.forEach(CountDownLatch::countDown);
    }

    @Test
    void aSlowLinkGetsNoMoreThanItCanCarryInTime() {
        answerAfter(16, 2);
        answerAfter(16, 2);
    }

    @Test
    void aFastLinkGetsTwiceAsMuchEachRoundUntilItSlowsDown() {
        answerAfter(1, 4);
        answerAfter(1, 8);
        answerAfter(20, 2);
    }

    @Test
    void readsThatWaitedBehindATimeoutFailWithIt() {
        down = true;
        clock.sleep(Duration.ofSeconds(72));
        List.copyOf(open).forEach(CountDownLatch::countDown);
        readers.forEach(Uninterruptibles::joinUninterruptibly);

        assertThat(open).hasSize(2);
        assertThat(failures).hasValue(READS);
    }

    private void answerAfter(int seconds, int openNext) {
        List<CountDownLatch> round = List.copyOf(open);
        open.clear();
        clock.sleep(Duration.ofSeconds(seconds));
        long left = alive() - round.size();
        round.forEach(CountDownLatch::countDown);
        Await.until("the answered reads to end", () -> alive() <= left);
        settle(openNext);
    }

    private void settle(int expected) {
        Await.until(
                "every read to be open or queued",
                () -> open.size() >= expected
                        && readers.stream()
                                .allMatch(reader -> !reader.isAlive() || reader.getState() == Thread.State.WAITING));
        assertThat(open).hasSize(expected);
    }

    private long alive() {
        return readers.stream().filter(Thread::isAlive).count();
    }

    private void read() {
        try {
            downloads.inTurn(LargeTransfers.LEAST_BYTES / 2, () -> {
                CountDownLatch answer = new CountDownLatch(1);
                open.add(answer);
                Uninterruptibles.awaitUninterruptibly(answer);
                if (down) {
                    throw new StoreUnavailable("timed out", null);
                }
                return answer;
            });
        } catch (RuntimeException failedOrStopped) {
            failures.incrementAndGet();
        }
    }
}
