package cutline.wiredtiger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedIntsTest {
    @ParameterizedTest
    @CsvSource({"0, 80", "63, bf", "64, c000", "8255, dfff", "8256, e100", "8511, e1ff", "8512, e20100"})
    void theLimitsOfEachLengthAreTheServers(long value, String hex) {
        assertThat(HexFormat.of().formatHex(packed(value))).isEqualTo(hex);
    }

    @Test
    void theyReadBackAndSortAsTheirNumbers() {
        Random random = new Random(1);
        for (int i = 0; i < 100_000; i++) {
            long one = random.nextLong() >>> random.nextInt(1, 64);
            long other = random.nextBoolean() ? one / 2 + 1 : random.nextLong() >>> random.nextInt(1, 64);
            PackedInts in = new PackedInts(packed(one), 0);

            assertThat(in.next()).isEqualTo(one);
            assertThat(in.position).isEqualTo(in.bytes.length);
            assertThat(Integer.signum(Arrays.compareUnsigned(packed(one), packed(other))))
                    .isEqualTo(Long.compare(one, other));
        }
    }

    private static byte[] packed(long value) {
        byte[] bytes = new byte[PackedInts.MAX_BYTES];
        return Arrays.copyOf(bytes, PackedInts.put(bytes, 0, value));
    }
}
