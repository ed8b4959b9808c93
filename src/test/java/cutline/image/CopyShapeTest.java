package cutline.image;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Budget;
import org.junit.jupiter.api.Test;

class CopyShapeTest {
    private static final long SHARD_BYTES = 750_000_000_000L;
    private static final Budget LARGE = new Budget(4L << 30, 32);

    @Test
    void aLargeGroupGetsHalfTheCoresAndChunksThatARestoreFetchesInFewRequests() {
        assertThat(CopyShape.of(LARGE, SHARD_BYTES, Long.MAX_VALUE)).isEqualTo(new CopyShape(16, 20 << 20));
        assertThat(CopyShape.of(new Budget(1L << 30, 8), SHARD_BYTES, Long.MAX_VALUE))
                .isEqualTo(new CopyShape(4, 20 << 20));
    }

    @Test
    void aSmallGroupOrTheLeastHeapGetsNeither() {
        CopyShape usual = new CopyShape(6, 8 << 20);

        assertThat(CopyShape.of(LARGE, 1L << 30, Long.MAX_VALUE)).isEqualTo(usual);
        assertThat(CopyShape.of(new Budget(288 << 20, 32), SHARD_BYTES, Long.MAX_VALUE))
                .isEqualTo(usual);
    }

    @Test
    void aLimitSetsTheWorkersAndHowOftenProgressIsSaved() {
        assertThat(CopyShape.of(LARGE, SHARD_BYTES, 400_000_000)).isEqualTo(new CopyShape(10, 20 << 20));
        assertThat(CopyShape.of(LARGE, SHARD_BYTES, 1_000_000)).isEqualTo(new CopyShape(1, 1_000_000));
    }
}
