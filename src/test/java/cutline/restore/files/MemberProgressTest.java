package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.control.ManualClock;
import cutline.control.Row;
import cutline.restore.files.MemberProgress.MemberState;
import cutline.restore.files.MemberReport.Delay;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.StagedGroup.DataMember;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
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
    void theEndOfItsBuildGivesItNoMoreTime() {
        assertThat(hasStalled(Stage.BUILDING, true, 0)).isFalse();

        assertThat(hasStalled(Stage.BUILT, false, 60)).isTrue();
    }

    @Test
    void aMemberThatIsDownForItsRestartIsStillAwaited() {
        assertThat(hasStalled(Stage.RESTARTING, false, 60)).isFalse();
    }

    @Test
    void anOutageOfTheControlTablesMakesNoAgentAbsent() {
        MemberReport ready = new MemberReport("db1", Stage.READY, 0, 0, 0, 0, "");
        DataMember withoutHeartbeat = new DataMember("db1", true, true, false, false, true, false, Duration.ZERO);
        assertThat(hasStalled(Stage.READY, true, 0)).isFalse();

        clock.sleep(Duration.ofSeconds(45));

        assertThat(observe(withoutHeartbeat, ready, Duration.ZERO).hasStalled()).isFalse();
        clock.sleep(Duration.ofSeconds(10));
        assertThat(observe(withoutHeartbeat, ready, Duration.ZERO).absence()).hasSeconds(10);
    }

    @Test
    void aNewHolderGoesOnFromTheMembersOwnClock() {
        MemberState member = observe(new Delay(Duration.ofSeconds(30), Duration.ZERO), Duration.ofSeconds(100));

        assertThat(member.silence()).isEqualTo(Duration.ofSeconds(130));
        assertThat(member.hasStalled()).isTrue();
    }

    @Test
    void aJumpOfTheDatabasesClockStallsNobodyByItself() {
        assertThat(observe(Delay.NONE, Duration.ofHours(1)).hasStalled()).isFalse();
    }

    @Test
    void aMemberWithAKnownCauseStallsAndIsOverdueOnlyAtThatCausesLimit() {
        Delay starting = new Delay(Duration.ofMinutes(10), Duration.ofMinutes(30));
        assertThat(observe(starting, Duration.ZERO).hasStalled()).isTrue();
        assertThat(observe(starting, Duration.ZERO).isOverdue(MemberProgress.STALLED_AFTER))
                .isFalse();

        clock.sleep(Duration.ofMinutes(21));

        assertThat(observe(starting, Duration.ZERO).isOverdue(MemberProgress.STALLED_AFTER))
                .isTrue();
    }

    private boolean hasStalled(Stage stage, boolean up, int downSeconds) {
        DataMember member = new DataMember("db1", true, true, false, false, up, true, Duration.ofSeconds(downSeconds));
        return observe(member, new MemberReport("db1", stage, 0, 0, 0, 0, ""), Duration.ZERO)
                .hasStalled();
    }

    private MemberState observe(Delay delay, Duration age) {
        DataMember member = new DataMember("db1", true, true, false, false, true, true, Duration.ZERO);
        return observe(member, new MemberReport("db1", Stage.RESTARTING, 0, 0, 0, 0, "", delay), age);
    }

    private MemberState observe(DataMember member, MemberReport report, Duration age) {
        Row<MemberReport> row = new Row<>("db1", UUID.randomUUID(), Instant.EPOCH, Instant.EPOCH.plus(age), report);
        return progress.observe(List.of(member), List.of(row)).getFirst();
    }
}
