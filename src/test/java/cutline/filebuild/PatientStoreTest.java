package cutline.filebuild;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.control.ManualClock;
import cutline.store.MemoryStore;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatientStoreTest {
    private static final Duration OUTAGE = Duration.ofMinutes(6);

    private final ManualClock clock = new ManualClock();
    private final BuildMeter meter = new BuildMeter();
    private final List<String> shown = new ArrayList<>();
    private final MemoryStore away = new MemoryStore() {
        @Override
        public synchronized byte[] getRange(String key, long offset, int length) {
            shown.add(meter.progress().waitingFor());
            if (clock.uptime().compareTo(OUTAGE) < 0) {
                throw new StoreUnavailable("ExpiredToken", null);
            }
            return super.getRange(key, offset, length);
        }
    };
    private final ObjectStore store = new PatientStore(away, meter, clock);

    @Test
    void aReadWaitsOutAnOutageAndSaysWhy() {
        away.putIfAbsent("run", new byte[] {1, 2, 3});

        assertThat(store.getRange("run", 1, 2)).containsExactly(2, 3);

        assertThat(clock.uptime()).isBetween(OUTAGE, OUTAGE.plusSeconds(5));
        assertThat(shown.subList(1, shown.size())).containsOnly("ExpiredToken");
        assertThat(meter.progress().waitingFor()).isNull();
    }

    @Test
    void aMissingObjectIsNoOutage() {
        clock.sleep(OUTAGE);

        assertThatThrownBy(() -> store.getRange("run", 0, 1)).isInstanceOf(MissingObject.class);
    }
}
