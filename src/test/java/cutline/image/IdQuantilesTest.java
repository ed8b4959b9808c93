package cutline.image;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Runs;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IdQuantilesTest {
    private final IdQuantiles quantiles =
            new IdQuantiles(Runs.collection(0), keys(IntStream.range(1, 100).map(part -> part * 1000)));

    @Test
    void neighboursAreFoundDespiteStrays() {
        List<Key> batch = keys(IntStream.range(0, 320).map(i -> i % 100 == 0 ? 300 * i : 41_900 + i));

        assertThat(quantiles.around(batch))
                .isEqualTo(new KeyRange(Runs.documentKey(0, 41_000), Runs.documentKey(0, 44_000)));
    }

    @Test
    void theFirstAndLastPartsReachTheEndsOfTheCollection() {
        KeyRange all = KeyRange.of(Runs.collection(0));

        assertThat(quantiles.around(keys(IntStream.of(5))))
                .isEqualTo(new KeyRange(all.from(), Runs.documentKey(0, 2000)));
        assertThat(quantiles.around(keys(IntStream.of(500_000))))
                .isEqualTo(new KeyRange(Runs.documentKey(0, 98_000), all.to()));
    }

    @Test
    void scatteredIdsHaveNoNeighbourhood() {
        assertThat(quantiles.around(keys(new Random(1).ints(1000, 0, 100_000)))).isNull();
    }

    @Test
    void writersThatTookTurnsMakeAnIdWalkJump() {
        long[] inOrder = LongStream.range(0, 256).toArray();
        long[] interleaved =
                LongStream.range(0, 256).map(i -> i % 4 * 64 + i / 4).toArray();

        assertThat(IdOrder.jumps(inOrder, 1000)).isZero();
        assertThat(IdOrder.jumps(interleaved, 1000)).isEqualTo(255);
    }

    private static List<Key> keys(IntStream ids) {
        return ids.mapToObj(id -> Runs.documentKey(0, id)).toList();
    }
}
