package cutline.wiredtiger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentBatchesTest {
    private static final int BATCH_BYTES = 300_000;

    private final RecentBatches recent = new RecentBatches(1 << 20, () -> 2);

    @Test
    void aCopyGoesOnceEachTakerHasHadIt() throws IOException {
        PlacedBatch batch = add(1);
        for (int taker = 0; taker < 2; taker++) {
            try (RecentBatches.Copy copy = requireNonNull(recent.take(batch))) {
                assertThat(read(copy, 70_000, 290_000)).isEqualTo(Arrays.copyOfRange(bytes(1), 70_000, 290_000));
            }
        }
        assertThat(recent.take(batch)).isNull();
    }

    @Test
    void aSlowReaderKeepsItsBytesWhileNewerBatchesPushThemOut() throws IOException {
        PlacedBatch oldest = add(0);
        try (RecentBatches.Copy copy = requireNonNull(recent.take(oldest))) {
            for (int seed = 1; seed < 20; seed++) {
                try (RecentBatches.Copy newest = requireNonNull(recent.take(add(seed)))) {
                    assertThat(read(newest, 0, BATCH_BYTES)).isEqualTo(bytes(seed));
                }
            }
            assertThat(recent.take(oldest)).isNull();
            assertThat(read(copy, 0, BATCH_BYTES)).isEqualTo(bytes(0));
        }
    }

    private PlacedBatch add(int seed) {
        byte[] key = {(byte) seed};
        PlacedBatch batch = new PlacedBatch(
                Blocks.UNIT, new Subtree(key, new BlockAddress(Blocks.UNIT, Blocks.UNIT, seed)), key, TableSum.EMPTY);
        recent.add(batch, ByteBuffer.wrap(bytes(seed)));
        return batch;
    }

    private static byte[] bytes(int seed) {
        byte[] bytes = new byte[BATCH_BYTES];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    private static byte[] read(RecentBatches.Copy copy, int from, int to) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        copy.write(from, to, new DataOutputStream(out));
        return out.toByteArray();
    }
}
