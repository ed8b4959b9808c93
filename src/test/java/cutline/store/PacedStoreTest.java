package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.control.ManualClock;
import cutline.lab.sandbox.Await;
import cutline.store.ObjectStore.Listed;
import cutline.store.StoreUnavailable.Kind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacedStoreTest {
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(1200);
    private static final String IMAGE = "groups/a/images/1/slots/0";

    private final ManualClock clock = new ManualClock();
    private final MemoryStore objects = new MemoryStore();
    private Consumer<String> server = _ -> {};
    private int requests;
    private final ObjectStore store = new PacedStore(
            new ForwardingStore(objects) {
                @Override
                protected <T> T forward(Verb verb, String key, Supplier<T> call) {
                    requests++;
                    server.accept(key);
                    return call.get();
                }
            },
            clock);

    @Test
    void everyCallGoesAtThePaceOfALimit() {
        RequestLimit limit = new RequestLimit(2, clock);
        server = _ -> limit.require();

        for (int i = 0; i < 100; i++) {
            assertThat(store.putIfAbsent("key", new byte[] {1, 2})).isTrue();
            assertThat(store.require("key")).containsExactly(1, 2);
            assertThat(store.getRange("key", 1, 1)).containsExactly(2);
            assertThat(store.list("")).hasSize(1);
            store.delete("key");
        }

        assertThat(clock.uptime().toSeconds()).isBetween(249L, 275L);
    }

    @Test
    void workHearsOfTheRefusalsThatItsThreadsMeet() throws InterruptedException {
        server = _ -> failIf(requests <= 3, Kind.THROTTLED);
        AtomicInteger heard = new AtomicInteger();

        Thread.startVirtualThread(() -> {
                    ThrottledCalls.listen(heard::incrementAndGet);
                    store.each(List.of("key"), store::get);
                })
                .join();

        assertThat(heard).hasValue(3);
    }

    @Test
    void onASlowLinkLargeUploadsTakeTurnsAndTheLogPassesThem() {
        byte[] chunk = new byte[LargeTransfers.LEAST_BYTES];
        CountDownLatch answer = new CountDownLatch(1);
        AtomicInteger sent = new AtomicInteger();
        server = key -> {
            if (key.startsWith(IMAGE)) {
                sent.incrementAndGet();
                Uninterruptibles.awaitUninterruptibly(answer);
            }
        };
        List<Thread> uploads = IntStream.range(0, 8)
                .mapToObj(number -> Thread.startVirtualThread(() -> store.putIfAbsent(IMAGE + number, chunk)))
                .toList();
        Await.until(
                "every upload to be open or queued",
                () -> sent.get() >= PacedStore.FIRST_UPLOADS_AT_ONCE
                        && uploads.stream().allMatch(upload -> upload.getState() == Thread.State.WAITING));

        assertThat(store.putIfAbsent("groups/a/log/slots/0", chunk)).isTrue();
        assertThat(sent).hasValue(PacedStore.FIRST_UPLOADS_AT_ONCE);

        answer.countDown();
        uploads.forEach(Uninterruptibles::joinUninterruptibly);
        assertThat(objects.list(IMAGE)).hasSize(8);
    }

    @Test
    void aLongListingGoesOnFromThePageThatWasRefused() {
        List<String> keys =
                IntStream.range(0, 3000).mapToObj("k/%04d"::formatted).toList();
        keys.forEach(key -> objects.putIfAbsent(key, new byte[0]));
        server = _ -> failIf(requests % 2 == 0, Kind.THROTTLED);

        assertThat(store.list("k/")).map(Listed::key).isEqualTo(keys);
        assertThat(store.listAfter("k/", keys.get(9), 1500)).map(Listed::key).isEqualTo(keys.subList(10, 1510));
    }

    @ParameterizedTest
    @CsvSource({"PASSING,4", "LASTING,1", "NO_SUCH_BUCKET,1"})
    void aDeadStoreIsNoticedWithinASecond(Kind kind, int tries) {
        store.get("key");
        server = _ -> failIf(true, kind);

        assertThat(timeToFail("key")).isLessThan(Duration.ofSeconds(1));
        assertThat(requests - 1).isEqualTo(tries);
    }

    @Test
    void aStoreThatThrottlesEverythingIsDead() {
        server = _ -> failIf(true, Kind.THROTTLED);

        assertThat(timeToFail("key")).isCloseTo(StoreRetries.LEAST_PATIENCE, LONGEST_PAUSE);
    }

    @Test
    void soIsOneThatServedEverythingUntilThen() {
        store.get("key");
        server = _ -> failIf(true, Kind.THROTTLED);

        assertThat(timeToFail("key")).isCloseTo(StoreRetries.LEAST_PATIENCE, LONGEST_PAUSE);
    }

    @Test
    void oneThatStillServesOtherKeysIsWaitedFor() {
        server = key -> failIf(key.equals(IMAGE), Kind.THROTTLED);

        assertThat(timeToFail(IMAGE)).isCloseTo(StoreRetries.LONGEST_UNSERVED, LONGEST_PAUSE);
    }

    @Test
    void oneThatServedAmidRefusalsAMomentAgoIsWaitedForOnce() {
        server = _ -> failIf(requests == 1, Kind.THROTTLED);
        store.get("key");
        server = _ -> failIf(true, Kind.THROTTLED);

        assertThat(timeToFail("key")).isCloseTo(StoreRetries.LONGEST_UNSERVED, LONGEST_PAUSE);
        assertThat(timeToFail("key")).isCloseTo(StoreRetries.LEAST_PATIENCE, LONGEST_PAUSE);
    }

    @ParameterizedTest
    @CsvSource({"groups/a/log/1,PT30S", "groups/a/images/1/slots/1,PT2M"})
    void aKeyThatIsAlwaysRefusedFailsThoughAnotherIsServed(String other, Duration patience) {
        server = key -> failIf(key.equals(IMAGE) && store.get(other).isEmpty(), Kind.THROTTLED);

        assertThat(timeToFail(IMAGE)).isCloseTo(patience, LONGEST_PAUSE);
    }

    private Duration timeToFail(String key) {
        Duration began = clock.uptime();
        assertThatThrownBy(() -> store.get(key))
                .isInstanceOf(StoreUnavailable.class)
                .hasMessage("injected");
        return clock.since(began);
    }

    private static void failIf(boolean condition, Kind kind) {
        if (condition) {
            throw new StoreUnavailable(kind, "injected", null);
        }
    }
}
