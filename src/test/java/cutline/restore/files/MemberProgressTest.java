package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.control.ManualClock;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.StagedGroup.DataMember;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemberProgressTest {
    private final ManualClock clock = new ManualClock();
    private final MemberProgress progress = new MemberProgress(clock);

    @Test
    void theTimeThatABuildingMemberWasAlreadyDownCounts() {
        assertThat(hasStalled(Stage.BUILDING, false, 10)).isFalse();
        clock.sleep(Duration.ofSeconds(6));
        assertThat(hasStalled(Stage.BUILDING, false, 16)).isTrue();
        assertThat(hasStalled(Stage.BUILDING, true, 0)).isFalse();
    }

    @Test
    void aMemberThatIsDownForItsRestartIsStillAwaited() {
        assertThat(hasStalled(Stage.RESTARTING, false, 60)).isFalse();
    }

    private boolean hasStalled(Stage stage, boolean up, int downSeconds) {
        DataMember member = new DataMember("db1", true, false, false, up, true, Duration.ofSeconds(downSeconds));
        return progress.observe(List.of(member), List.of(new MemberReport("db1", stage, 0, 0, 0, 0, "")))
                .getFirst()
                .hasStalled();
    }
}
