package cutline.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import cutline.base.SystemClock;
import cutline.control.ManualClock;
import cutline.store.ForwardingStore;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.StoreUnavailable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HardwareProbesTest {
    private static final int OBJECT_BYTES = 20 << 20;

    private final ObjectStore store = new MemoryStore();
    private final SystemClock clock = new SystemClock();

    @Test
    void aRequestCountsOnlyForThePartOfItsTimeThatIsInTheWindow() {
        TimedRequests requests = new TimedRequests();
        requests.add(Duration.ZERO, Duration.ofMillis(10), 9000);
        requests.add(Duration.ZERO, Duration.ofSeconds(4), 400);
        requests.add(Duration.ofSeconds(2), Duration.ofSeconds(3), 50);

        assertThat(requests.bytesPerSecond(Duration.ofSeconds(1), Duration.ofSeconds(3)))
                .isEqualTo(125);
    }

    @Test
    void aMachinesLoadLeavesOutThisProcess() {
        assertThat(new MachineLoad(1200, 550, 60).ofOthersSince(new MachineLoad(1000, 500, 10)))
                .isEqualTo(0.5);
    }

    @Test
    void aPauseDoesNotLowerALinksBestSecond() {
        TimedRequests requests = new TimedRequests();
        requests.add(Duration.ZERO, Duration.ofMillis(1500), 3000);
        requests.add(Duration.ofMillis(1900), Duration.ofSeconds(2), 200);

        assertThat(requests.bestBytesPerSecond(Duration.ZERO, Duration.ofSeconds(2), Duration.ofSeconds(1)))
                .isEqualTo(2000);
    }

    @Test
    void trafficCostsWhatTheMachineDoesBeyondItsQuietLoad() {
        ManualClock time = new ManualClock();
        AtomicReference<MachineLoad> counters = new AtomicReference<>(new MachineLoad(0, 0, 0));
        TrafficMeter meter = new TrafficMeter(time, counters::get);
        counters.set(new MachineLoad(50, 45, 0));
        meter.endQuiet();
        time.sleep(Duration.ofSeconds(2));
        counters.set(new MachineLoad(450, 85, 20));

        assertThat(meter.secondsSpent()).isCloseTo(1.5, within(1e-9));
    }

    @Test
    void theDiskIsLeftAsItWas(@TempDir Path folder) {
        DiskProbe.measure(folder, clock)
                .ifPresent(rates -> assertThat(rates.checkedBytesPerSecond()).isBetween(1L, rates.bytesPerSecond()));

        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void theProcessorIsWithinReachOfTheUsualOne() {
        assertThat(ProcessorProbe.speed(2)).isBetween(0.02, 50.0);
    }

    @Test
    void aStoreOf50MegabytesASecondIsOnlyReadAndIsFoundSlow() {
        store.create("group/run", new byte[OBJECT_BYTES]);
        Set<ForwardingStore.Verb> verbs = ConcurrentHashMap.newKeySet();
        ObjectStore slow = new ForwardingStore(store) {
            @Override
            protected <T> T forward(Verb verb, String key, Supplier<T> call) {
                verbs.add(verb);
                return call.get();
            }

            @Override
            public synchronized byte[] getRange(String key, long offset, int length) {
                clock.sleep(Duration.ofNanos(length * 20L));
                return super.getRange(key, offset, length);
            }
        };

        StoreRates rates = StoreProbe.measure(slow, "group/", 3, false, clock.uptime(), clock)
                .orElseThrow()
                .rates();

        assertThat(rates.shareBytesPerSecond()).isBetween(1L, 250_000_000L);
        assertThat(verbs).containsOnly(ForwardingStore.Verb.READ);
    }

    @Test
    void aSmallStoreIsNotMeasured() {
        store.create("group/run", new byte[2 << 20]);

        assertThat(StoreProbe.measure(store, "group/", 1, true, clock.uptime(), clock))
                .isEmpty();
    }

    @Test
    void aStoreThatFailsHasNoRate() {
        store.create("group/run", new byte[OBJECT_BYTES]);
        ObjectStore failing = new ForwardingStore(store) {
            @Override
            public byte[] getRange(String key, long offset, int length) {
                throw new StoreUnavailable("it is down", null);
            }
        };

        assertThatThrownBy(() -> StoreProbe.measure(failing, "group/", 1, false, clock.uptime(), clock))
                .isInstanceOf(StoreUnavailable.class);
    }
}
