package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.control.RecoveryEstimate;
import cutline.mongo.OplogSize;
import cutline.mongo.Release;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DoctorTest {
    private static final long GB = 1L << 30;
    private static final Duration WINDOW = Duration.ofMinutes(5);
    private static final OplogSize ROOMY = oplog(GB, 50 * GB, Duration.ZERO);

    @Test
    void aYoungOplogIsJudgedByItsRateAndNotItsAge() {
        assertThat(troubles(new MemberExam.Seen("a", "s0", Release.parse("8.0.23"), ROOMY, GB, 9 * GB, WINDOW)))
                .isEmpty();
    }

    @Test
    void aSmallOplogGetsTheSizeThatWouldDo() {
        OplogSize small = oplog(GB, GB, Duration.ZERO);

        assertThat(troubles(new MemberExam.Seen("a", "s0", Release.parse("8.0.23"), small, GB, 9 * GB, WINDOW)))
                .singleElement()
                .satisfies(finding -> assertThat(finding.fix()).contains("replSetResizeOplog: 1, size: 7200"));
        assertThat(small.headroom(ClusterTime.of(1000, 0))).isEqualTo(Duration.ofSeconds(1000));
    }

    @Test
    void theShortestSnapshotWindowGetsAdviceWithItsCost() {
        MemberExam.Seen usual = new MemberExam.Seen("a", "s0", Release.parse("8.0.23"), ROOMY, GB, GB, WINDOW);
        MemberExam.Seen longer = new MemberExam.Seen("b", "s0", usual.version(), ROOMY, GB, GB, Duration.ofHours(1));

        assertThat(SnapshotWindows.examine(List.of(longer, usual)).what())
                .contains("minSnapshotHistoryWindowInSeconds to 1800", "650 MB");
        assertThat(SnapshotWindows.examine(List.of(longer)).what()).doesNotContain("minSnapshotHistory");
    }

    @Test
    void membersThatEncryptTheirFilesAreNamedWithTheTimeOfALoad() {
        RecoveryEstimate load = new RecoveryEstimate("", Duration.ofHours(5), "load", "inserts");

        assertThat(Doctor.encryptedFiles(List.of("a"), () -> Optional.of(load))
                        .orElseThrow()
                        .what())
                .contains("encrypts its files on a", load.describe());
        assertThat(Doctor.encryptedFiles(List.of(), () -> Optional.of(load))).isEmpty();
    }

    @Test
    void aMinimumRetentionCounts() {
        assertThat(oplog(GB, GB, Duration.ofHours(24)).window()).isEqualTo(Duration.ofHours(24));
    }

    @Test
    void eachTroubleNamesItsMemberAndAFix() {
        List<Finding> troubles = troubles(
                new MemberExam.Seen("old", "s0", Release.parse("6.0.5"), ROOMY, GB, 9 * GB, WINDOW),
                new MemberExam.Seen("full", "s0", Release.parse("8.0.23"), ROOMY, 9 * GB, 9 * GB, WINDOW),
                new MemberExam.Denied("locked", "cannot log in"),
                new MemberExam.Unreachable("gone"));

        assertThat(troubles).hasSize(4).noneMatch(finding -> finding.fix().isEmpty());
        assertThat(troubles.toString()).contains("old (6.0.5)", "full (9.7 GB free", "locked (cannot log in)", "gone");
    }

    private static OplogSize oplog(long bytes, long maxBytes, Duration minRetention) {
        return new OplogSize(ClusterTime.of(0, 1), ClusterTime.of(1024, 1), bytes, maxBytes, minRetention);
    }

    private static List<Finding> troubles(MemberExam... exams) {
        return Doctor.members(List.of(exams)).stream()
                .filter(finding -> finding.level() != Finding.Level.GOOD)
                .toList();
    }
}
