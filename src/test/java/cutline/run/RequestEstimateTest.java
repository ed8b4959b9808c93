package cutline.run;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestEstimateTest {
    private static final UUID COLLECTION = new UUID(1, 1);
    private static final int RUN_BYTES = 9_000_000;
    private static final int RUNS = 100;

    @Test
    void runsThatOverlapTakeSeveralRequestsEachUnlessThereIsMemoryForAll() {
        assertThat(RunReader.requestsFor(runs(0), 1L << 30)).isEqualTo(RUNS);
        assertThat(RunReader.requestsFor(runs(RUNS), 1L << 30)).isBetween(3L * RUNS, 5L * RUNS);
        assertThat(RunReader.requestsFor(runs(RUNS), 4L << 30)).isEqualTo(RUNS);
    }

    @Test
    void aBaseTakesOneRequestForEachRunWithLittleMemoryToo() {
        assertThat(RunReader.requestsFor(runs(0), 160 << 20)).isEqualTo(RUNS);
    }

    private static List<RunRef> runs(int width) {
        return IntStream.range(0, RUNS)
                .mapToObj(n -> new RunRef(
                        "run" + n,
                        RUN_BYTES,
                        RUN_BYTES - 1000,
                        1,
                        RUN_BYTES,
                        1,
                        key(n),
                        key(n + width),
                        ClusterTime.MIN,
                        ClusterTime.MIN))
                .toList();
    }

    private static Key key(int id) {
        return Key.of(COLLECTION, new byte[] {(byte) id});
    }
}
