package cutline.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShortBytesTest {
    private static final int TRIALS = 20_000;

    private final Random random = new Random(1);

    @Test
    void aCopyIsWholeAndLeavesWhatIsBeforeItHoweverNearAnArraysEnd() {
        for (int trial = 0; trial < TRIALS; trial++) {
            int length = random.nextInt(40);
            byte[] from = bytes(length + random.nextInt(50));
            byte[] to = bytes(length + random.nextInt(50));
            int offset = random.nextInt(from.length - length + 1);
            int at = random.nextInt(to.length - length + 1);
            byte[] expected = Arrays.copyOf(to, at + length);
            System.arraycopy(from, offset, expected, at, length);

            ShortBytes.append(from, offset, to, at, length);

            assertThat(Arrays.copyOf(to, at + length)).isEqualTo(expected);
        }
    }

    @Test
    void keysShareWhatComesBeforeTheirFirstDifferenceAndNothingPastTheirEnd() {
        for (int trial = 0; trial < TRIALS; trial++) {
            int most = random.nextInt(40);
            int at = random.nextInt(9);
            byte[] one = bytes(at + most + 1 + random.nextInt(40));
            byte[] other = Arrays.copyOfRange(one, at, one.length);
            int differs = random.nextInt(other.length);
            other[differs] ^= (byte) (1 << random.nextInt(Byte.SIZE));

            assertThat(ShortBytes.shared(one, at, other, 0, most)).isEqualTo(Math.min(differs, most));
        }
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
