package cutline.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PlacementTest {
    @Test
    void namesAreKeptAndUnusedShardsAreFilledFirst() {
        assertThat(targets(List.of("a", "b", "c"), List.of("b", "c", "z"))).containsExactly("z", "b", "c");
    }

    @Test
    void fewerShardsShareTheLoadEvenly() {
        assertThat(targets(List.of("a", "b", "c", "d"), List.of("x", "y"))).containsExactly("x", "y", "x", "y");
    }

    @Test
    void aDrainingShardGetsNothing() {
        Placement placement = Placement.of(List.of("a", "b"), List.of("a", "b"), List.of("a"));

        assertThat(placement.targetOf("b")).isEqualTo("a");
    }

    private static List<String> targets(List<String> sources, List<String> shards) {
        return sources.stream()
                .map(Placement.of(sources, shards, shards)::targetOf)
                .toList();
    }
}
