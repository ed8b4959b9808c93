package cutline.standby.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.standby.protocol.StandbyState.Sighting;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbyStateTest {
    @Test
    void afterAPauseNoShardMovesUntilTheLeaderHasLookedAgain() {
        StandbyState resumed = StandbyState.starting("standby")
                .begunAt(ClusterTime.of(1, 0))
                .seeing(horizonAt(100))
                .in(StandbyPhase.PAUSED, "shard0 must be loaded anew")
                .resumed();

        assertThat(resumed.source().canBeFollowed()).isFalse();
        assertThat(resumed.seeing(horizonAt(900)).source().canBeFollowed()).isTrue();
    }

    private static Sighting horizonAt(int second) {
        return new Sighting(ClusterTime.of(second, 0), List.of(), null);
    }
}
