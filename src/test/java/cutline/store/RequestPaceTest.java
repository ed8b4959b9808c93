package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.lab.sandbox.Await;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of twenty calls, twelve were throttled. They have ended, and a hundred more want to start. */
class RequestPaceTest {
    private final RequestPace pace = new RequestPace();
    private List<Thread> callers = List.of();

    @BeforeEach
    void throttle() {
        times(20, pace::enter);
        times(12, pace::slowDown);
        times(20, pace::leave);
        callers = Stream.generate(() -> Thread.startVirtualThread(pace::enter))
                .limit(100)
                .toList();
        assertAdmits(8);
    }

    @AfterEach
    void stop() {
        pace.lift();
    }

    @Test
    void callsThatAreServedAtOnceLetMoreIn() {
        times(10, pace::speedUp);

        assertAdmits(10);
    }

    @Test
    void noCallQueuesForAStoreThatMayBeDead() {
        pace.lift();

        assertAdmits(100);
    }

    @Test
    void aQueuedCallHearsOfTheRefusalsAheadOfIt() {
        AtomicInteger heard = new AtomicInteger();
        Thread queued = Thread.startVirtualThread(() -> {
            ThrottledCalls.listen(heard::incrementAndGet);
            pace.enter();
        });
        Await.until("the call to queue", () -> queued.getState() == Thread.State.WAITING);

        pace.reportRefusal();

        assertThat(heard).hasValue(1);
    }

    private void assertAdmits(int expected) {
        Await.until(
                "every call to be admitted or queued",
                () -> admitted() >= expected
                        && callers.stream()
                                .allMatch(caller -> !caller.isAlive() || caller.getState() == Thread.State.WAITING));
        assertThat(admitted()).isEqualTo(expected);
    }

    private long admitted() {
        return callers.stream().filter(caller -> !caller.isAlive()).count();
    }

    private static void times(int count, Runnable step) {
        IntStream.range(0, count).forEach(_ -> step.run());
    }
}
