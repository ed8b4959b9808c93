package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class UntimedComparisonTest {
    private static final List<long[]> ROLLING = List.of(turn(1, 2, 3, 9), turn(3, 4, 5, 9), turn(5, 6, 7, 9));

    @Test
    void documentsThatComeAndGoAreNoDifference() {
        assertThat(UntimedComparison.judge(ROLLING, List.of(turn(2, 3, 4, 9), turn(4, 5, 6, 9))))
                .isEqualTo(new UntimedComparison.Result(4, 0));
    }

    @Test
    void aLastingVersionOnEitherSideAloneIsOne() {
        assertThat(UntimedComparison.judge(ROLLING, List.of(turn(2, 3, 4, 8), turn(4, 5, 6, 8)))
                        .differing())
                .isEqualTo(2);
    }

    private static long[] turn(long... hashes) {
        return hashes;
    }
}
