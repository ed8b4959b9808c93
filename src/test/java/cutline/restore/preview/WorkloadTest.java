package cutline.restore.preview;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The forecasts for one shard of 750 GB, beside what docs/performance.md has measured. */
class WorkloadTest {
    private static final Amount SHARD = new Amount(750_000_000, 750_000_000_000L);
    private static final Duration LOOKING_UP = Duration.ofSeconds(149);

    @Test
    void tenMinutesAreRewoundADayIsWrittenAsFilesAndALoadComesLast() {
        Workload files = new Workload();
        files.write("s", SHARD, 0);
        files.restart("s", 3);
        Workload load = new Workload();
        load.load("s", SHARD);

        assertThat(rewind(2_250_000, true).total().minus(LOOKING_UP))
                .isBetween(Duration.ofMinutes(3), Duration.ofMinutes(6));
        assertThat(files.total()).isBetween(Duration.ofMinutes(20), Duration.ofMinutes(40));
        assertThat(load.total()).isBetween(Duration.ofHours(4), Duration.ofHours(6));
        assertThat(rewind(324_000_000, true).total()).isGreaterThan(files.total());
    }

    @Test
    void onlyAWholeRewindLooksKeysUpUnderTheBlock() {
        assertThat(rewind(2_250_000, true).live())
                .isGreaterThan(rewind(2_250_000, false).live());
        assertThat(rewind(2_250_000, true).total())
                .isEqualTo(rewind(2_250_000, false).total());
    }

    private static Workload rewind(long documents, boolean whole) {
        Workload workload = new Workload();
        workload.lookUp("s", documents, SHARD);
        workload.rewrite("s", new Amount(documents, 1000 * documents));
        workload.placeLookups(whole);
        return workload;
    }
}
