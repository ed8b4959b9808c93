package cutline.archive;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class UnexaminedTest {
    @Test
    void updatesThatFillAGapAreLookedAtOnceThoughTheyLieBeforeTheLastLook() {
        Unexamined inGap = new Unexamined(new UUID(0, 1), at(150), at(150));
        LogState log = LogState.EMPTY
                .with(new Epoch(1, at(10), at(100), List.of(), "a gap"), null, 0)
                .with(new Epoch(2, at(200), at(300), List.of(), null), null, 0)
                .withLate(1, new LatePart(at(190), List.of(), null, at(300)), 0)
                .withUnexamined(List.of(inGap));

        assertThat(log.unexaminedAfter(at(290), at(310))).containsExactly(inGap);
        assertThat(log.unexaminedAfter(at(310), at(320))).isEmpty();
    }

    private static ClusterTime at(long second) {
        return ClusterTime.of(second, 1);
    }
}
