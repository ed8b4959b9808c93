package cutline.restore.files;

import static cutline.restore.files.TinyCollections.MOST_WRITTEN;
import static cutline.restore.files.TinyCollections.TINY_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TinyCollectionsTest {
    @Test
    void aFewAreWrittenWithoutAskingTheStoreForTheirSizes() {
        List<Integer> few = IntStream.range(0, MOST_WRITTEN).boxed().toList();

        assertThat(TinyCollections.worthWriting(few, _ -> {
                    throw new AssertionError("a size was asked for");
                }))
                .isEqualTo(few);
    }

    @Test
    void ofACrowdEveryLargerOneIsWrittenAndNoTinyOne() {
        List<Integer> crowd = IntStream.range(0, 2000).boxed().toList();

        List<Integer> written = TinyCollections.worthWriting(crowd, n -> n % 500 == 0 ? TINY_BYTES : TINY_BYTES - 1);

        assertThat(written).isEqualTo(crowd.stream().filter(n -> n % 500 == 0).toList());
    }
}
