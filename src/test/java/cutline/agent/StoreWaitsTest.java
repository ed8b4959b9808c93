package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.control.ManualClock;
import cutline.job.Job;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StoreWaitsTest {
    private static final Optional<StoreAddress> STORE =
            Optional.of(StoreAddress.parse("gs://backups", "127.0.0.1:9000"));

    @Test
    void aGroupThatTheStoreRefusesWaitsAsLongAsForAnOutage() {
        ManualClock clock = new ManualClock();
        StoreWaits waits = new StoreWaits(clock);
        Optional<String> refused =
                Optional.of("cannot list in " + STORE.orElseThrow().describe() + ": the store answered 401");

        assertThat(waits.unexcused("shard0", refused, STORE)).isEmpty();
        assertThat(waits.unexcused("shard1", Optional.of("has no running agent"), STORE))
                .isPresent();

        clock.sleep(Duration.ofHours(1));
        for (long minute = 0; minute < Job.LONGEST_STORE_OUTAGE.toMinutes(); minute++) {
            assertThat(waits.unexcused("shard0", refused, STORE)).isEmpty();
            clock.sleep(Duration.ofMinutes(1));
        }
        assertThat(waits.unexcused("shard0", refused, STORE)).isEqualTo(refused);
    }
}
