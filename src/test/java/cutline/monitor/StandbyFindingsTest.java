package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.standby.StandbyStatus;
import cutline.standby.protocol.ShardReport;
import cutline.standby.protocol.StandbyPhase;
import cutline.standby.protocol.StandbyState;
import cutline.store.StoreAddress;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbyFindingsTest {
    private static final Instant NOW = Instant.parse("2027-01-05T14:00:00Z");

    @Test
    void oneThatKeepsUpNeedsNoAttention() {
        assertThat(findings(2, new ShardReport.Stand(ago(3), null), null)).isEmpty();
    }

    @Test
    void oneThatDoesNotAdvanceSaysWhy() {
        assertThat(findings(2, new ShardReport.Stand(ago(90), null), null))
                .containsExactly("The standby is held back by spare: applying the log");
        assertThat(findings(2, new ShardReport.Stand(ago(3), null), "the disk is full"))
                .containsExactly("The standby is held back by spare: the disk is full");
        assertThat(findings(60, new ShardReport.Stand(ago(60), null), null))
                .containsExactly("s3://backups/prod offers no time after 2027-01-05T13:59:00Z.");
        assertThat(findings(2, ShardReport.Stand.EMPTY, null))
                .containsExactly("The standby is not ready: spare: loading.");
    }

    @Test
    void aLongBacklogIsNotReadyButALostSourceIs() {
        ShardReport.Stand anHourAgo = new ShardReport.Stand(ago(3600), null);

        assertThat(status(2, anHourAgo, null).whyNotReady()).containsExactly("spare: catching up");
        assertThat(status(3600, anHourAgo, null).isReady()).isTrue();
    }

    @Test
    void norIsOneThatHasBeenPausedForLong() {
        assertThat(status(StandbyPhase.PAUSED, 10, new ShardReport.Stand(ago(10), null), null)
                        .isReady())
                .isTrue();
        assertThat(status(StandbyPhase.PAUSED, 130, new ShardReport.Stand(ago(130), null), null)
                        .whyNotReady())
                .containsExactly("it is paused");
    }

    private static List<String> findings(int horizonAge, ShardReport.Stand stand, String trouble) {
        return new StandbyFindings(status(horizonAge, stand, trouble))
                .findings().stream().map(Finding::what).toList();
    }

    private static StandbyStatus status(int horizonAge, ShardReport.Stand stand, String trouble) {
        return status(StandbyPhase.FOLLOWING, horizonAge, stand, trouble);
    }

    private static StandbyStatus status(StandbyPhase phase, int horizonAge, ShardReport.Stand stand, String trouble) {
        StandbyState.Sighting seen = new StandbyState.Sighting(ago(horizonAge), List.of(), null);
        StandbyState state = new StandbyState("id", phase, 2, ClusterTime.MIN, seen, null, null, 0, null);
        StandbyStatus.Mirrored shard =
                new StandbyStatus.Mirrored("spare", "spare", "east", stand, "applying the log", trouble);
        return new StandbyStatus(
                new StoreAddress("backups", "prod", null), state, List.of(shard), List.of(), null, NOW);
    }

    private static ClusterTime ago(int seconds) {
        return ClusterTime.of(NOW.getEpochSecond() - seconds, 1);
    }
}
