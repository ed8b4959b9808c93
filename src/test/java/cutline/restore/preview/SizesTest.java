package cutline.restore.preview;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.run.Key;
import cutline.run.RunRef;
import java.util.List;
import org.junit.jupiter.api.Test;

class SizesTest {
    @Test
    void aSmallRunOfTinyDocumentsDoesNotSetTheSizeOfALargeCollections() {
        List<RunRef> runs = List.of(run(60_000, 50), run(500_000, 1000));

        assertThat(Sizes.usualBytes(runs)).isBetween(990L, 1000L);
        assertThat(Sizes.usualBytes(List.of())).isZero();
    }

    private static RunRef run(long documents, long bytesEach) {
        Key key = Key.first(Key.CATALOG);
        return new RunRef("run", 1, 0, documents, documents * bytesEach, 1, key, key, ClusterTime.MIN, ClusterTime.MIN);
    }
}
