package cutline.log;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.control.ControlSnapshot;
import cutline.control.ManualClock;
import cutline.job.ThrottledRestore;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SliceRationTest {
    private final ManualClock clock = new ManualClock();
    private final ThrottledRestore restore = new ThrottledRestore(clock);
    private final SliceRation ration = new SliceRation(restore.store(), clock);

    @Test
    void aThrottledLogStoresFewerSlicesOnlyDuringARestore() {
        ration.commit(() -> restore.callRefused(4));

        assertThat(ration.allowsSlice(ControlSnapshot.EMPTY)).isTrue();
        assertThat(ration.allowsSlice(ThrottledRestore.RUNNING)).isFalse();
        clock.sleep(Duration.ofSeconds(10));
        assertThat(ration.allowsSlice(ThrottledRestore.RUNNING)).isTrue();
    }

    @Test
    void aStrayRefusalPutsNoSliceOffAndNorDoThoseOfOtherWork() {
        ration.commit(() -> restore.callRefused(1));
        restore.callRefused(4);
        ration.commit(() -> restore.callRefused(0));

        assertThat(ration.allowsSlice(ThrottledRestore.RUNNING)).isTrue();
    }
}
