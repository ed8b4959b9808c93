package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Layer;
import cutline.archive.Layers;
import cutline.base.ClusterTime;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TiersTest {
    private static final int SMALL_LAYERS_IN_A_DAY = 2880;

    @Test
    void layersDoNotPileUpWhileClusterTimeStandsStill() {
        Tiers tiers = Tiers.of(Duration.ofDays(7));
        Layers layers = Layers.EMPTY;
        for (int i = 1; i <= SMALL_LAYERS_IN_A_DAY; i++) {
            ClusterTime time = ClusterTime.of(1000, i);
            layers = layers.absorbing(i, time, List.of(new Layer(0, time, time, "m" + i, 1, 1, 0, false)));
            for (Optional<Tiers.Batch> due = tiers.due(layers); due.isPresent(); due = tiers.due(layers)) {
                List<Layer> inputs = due.get().inputs();
                layers = layers.replacing(
                        inputs, inputs.getLast().inTier(due.get().tier()));
            }
            assertThat(layers.layers()).hasSizeLessThan(60);
        }
    }
}
