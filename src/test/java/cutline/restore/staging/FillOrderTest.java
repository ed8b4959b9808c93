package cutline.restore.staging;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class FillOrderTest {
    static final long LARGE = FillLimits.SMALL_BYTES;

    @Test
    void theLargestComeFirstAndTheSmallFollowByNumber() {
        assertThat(order(List.of(5L, LARGE, 9L, 3 * LARGE, 0L, 2 * LARGE))).containsExactly(3, 5, 1, 0, 2, 4);
    }

    @Property(seed = "1")
    void everyCollectionComesOnce(@ForAll @Size(max = 300) List<@LongRange(max = 3 * LARGE) Long> sizes) {
        assertThat(order(sizes))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, sizes.size()).boxed().toList());
    }

    private static List<Integer> order(List<Long> sizes) {
        return IntStream.range(0, sizes.size())
                .mapToObj(FillOrder.largestFirst(sizes)::at)
                .toList();
    }
}
