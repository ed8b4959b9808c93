package cutline.log;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.run.Key;
import cutline.run.Runs;
import cutline.run.Sorter;
import cutline.run.Version;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceSorterTest {
    private static final List<Version.Kind> KINDS = List.of(Version.Kind.values());

    @ParameterizedTest
    @CsvSource({"1, 100000000", "2, 100000000", "3, 300000", "4, 300000"})
    void itGivesWhatAPlainSorterDoes(int seed, long memoryBytes) {
        Random random = new Random(seed);
        try (SliceSorter packed = new SliceSorter(memoryBytes);
                Sorter plain = new Sorter(Long.MAX_VALUE)) {
            for (int i = 0; i < 5000; i++) {
                byte[] id = new byte[random.nextInt(50) == 0 ? 600 : 1 + random.nextInt(2)];
                Arrays.fill(id, (byte) (random.nextInt(8) * 36));
                byte[] body = new byte[random.nextInt(10) == 0 ? 0 : random.nextInt(700)];
                random.nextBytes(body);
                Version version = new Version(
                        Key.of(Runs.collection(random.nextInt(3)), id),
                        ClusterTime.of(random.nextBoolean() ? 100 : 3_000_000_000L, random.nextInt(20)),
                        random.nextInt(2) * Version.REPLAYABLE + i,
                        KINDS.get(random.nextInt(KINDS.size())),
                        body);
                for (int copies = random.nextInt(20) == 0 ? 2 : 1; copies > 0; copies--) {
                    packed.add(version);
                    plain.add(version);
                }
            }

            assertThat(packed.sorted().map(SliceSorterTest::describe).toList())
                    .hasSize(5000)
                    .isEqualTo(plain.sorted().map(SliceSorterTest::describe).toList());
        }
    }

    private static List<Object> describe(Version version) {
        return List.of(
                version.key(),
                version.time(),
                version.ordinal(),
                version.kind(),
                HexFormat.of().formatHex(version.body()));
    }
}
