package cutline.image;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class RecordPiecesTest {
    @Property(seed = "1")
    void allPiecesTileTheCollection(
            @ForAll @LongRange(min = 1, max = 1L << 50) long first,
            @ForAll @LongRange(min = 1, max = 1L << 40) long width,
            @ForAll @IntRange(max = 5000) int count,
            @ForAll @IntRange(min = 1, max = 100) int joined) {
        RecordPieces pieces = new RecordPieces(new RecordRange(first, first + width - 1), count);
        pieces.wantAll();
        long next = first;
        for (RecordRange range : pieces.ranges(joined)) {
            assertThat(range.first()).isEqualTo(next).isLessThanOrEqualTo(range.last());
            next = range.last() + 1;
        }
        assertThat(next).isEqualTo(first + width);
    }

    @Test
    void onlyPiecesWithAWantedRecordAreCopied() {
        RecordPieces pieces = new RecordPieces(new RecordRange(101, 195), 10);
        List.of(7L, 110L, 111L, 150L, 195L, 196L).forEach(pieces::want);
        assertThat(pieces.ranges(8))
                .containsExactly(new RecordRange(101, 120), new RecordRange(141, 150), new RecordRange(191, 195));
    }
}
