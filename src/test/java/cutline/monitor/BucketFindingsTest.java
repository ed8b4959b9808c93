package cutline.monitor;

import static cutline.monitor.Finding.Level.GOOD;
import static cutline.monitor.Finding.Level.PROBLEM;
import static cutline.monitor.Finding.Level.WARNING;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Hold;
import cutline.archive.KeepPolicy;
import cutline.archive.KeptBackup;
import cutline.archive.KeptList;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.store.BucketProtection;
import cutline.store.BucketProtection.Versioning;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class BucketFindingsTest {
    private static final Duration WEEK = Duration.ofDays(7);

    @Test
    void aLockIsEnoughOnlyIfItBindsAndOutlastsTheOldestImage() {
        assertThat(levels(locked(14, true), true)).containsExactly(GOOD);
        assertThat(levels(locked(13, true), true)).containsExactly(WARNING);
        assertThat(levels(locked(14, false), true)).containsExactly(WARNING);
        assertThat(levels(locked(1, false), false)).containsExactly(GOOD);
    }

    @Test
    void aShortComplianceLockIsNoSafetyFromAdministrators() {
        assertThat(levels(locked(13, true), false)).containsExactly(WARNING);
        assertThat(levels(locked(14, true), false)).containsExactly(GOOD);
    }

    @Test
    void aBackupCountsForAllItsLifeFromTheStart() {
        Duration years = Duration.ofDays(7 * 365);
        KeepPolicy monthly = new KeepPolicy(Duration.ZERO, Duration.ZERO, years);
        Outcome held = new Outcome(
                "held", ClusterTime.MIN, null, Instant.EPOCH, true, 0, 0, 0, List.of(), null, new Hold(null, years));
        KeptList holding = KeptList.EMPTY.choosing(new KeptBackup(held, List.of(), List.of()));

        assertThat(history(KeepPolicy.NONE, KeptList.EMPTY)).isEqualTo(WEEK);
        assertThat(List.of(
                        history(monthly, KeptList.EMPTY),
                        history(KeepPolicy.NONE, KeptList.EMPTY.withPolicy(monthly, null)),
                        history(KeepPolicy.NONE, KeptList.EMPTY, held),
                        history(KeepPolicy.NONE, holding)))
                .containsOnly(years);
    }

    private static Duration history(KeepPolicy asked, KeptList kept, Outcome... backups) {
        Status.Stored stored = new Status.Stored(List.of(), List.of(backups), false, null, false, kept, 0, List.of());
        return BucketFindings.historyOf(WEEK, asked, stored, Instant.EPOCH);
    }

    @Test
    void aBucketThatCouldKeepVersionsShould() {
        assertThat(levels(plain(Versioning.UNSUPPORTED, false), true)).isEmpty();
        assertThat(levels(plain(Versioning.SUSPENDED, false), true)).containsExactly(WARNING);
        assertThat(levels(plain(Versioning.OFF, true), true)).containsExactly(PROBLEM, WARNING);
    }

    @Test
    void aRuleThatArchivesIsAProblem() {
        assertThat(levels(new BucketProtection(Versioning.OFF, null, false, null, false, true, List.of()), true))
                .containsExactly(PROBLEM, WARNING);
    }

    @Test
    void deletedBytesStayForTheLongerOfTheLockAndTheRule() {
        assertThat(locked(30, true).keepsDeletedFor()).contains(Duration.ofDays(31));
        assertThat(locked(1, true).keepsDeletedFor()).contains(Duration.ofDays(8));
        assertThat(plain(Versioning.OFF, false).keepsDeletedFor()).contains(Duration.ZERO);
        assertThat(plain(Versioning.ON, false).keepsDeletedFor()).isEmpty();
        assertThat(plain(Versioning.UNKNOWN, false).keepsDeletedFor()).isEmpty();
    }

    private static BucketProtection locked(int days, boolean binds) {
        return new BucketProtection(Versioning.ON, Duration.ofDays(days), binds, WEEK, false, false, List.of());
    }

    private static BucketProtection plain(Versioning versioning, boolean expiresCurrent) {
        return new BucketProtection(versioning, null, false, null, expiresCurrent, false, List.of());
    }

    private static List<Finding.Level> levels(BucketProtection bucket, boolean mayDeleteVersions) {
        return new BucketFindings(bucket, () -> mayDeleteVersions, WEEK)
                .findings().stream().map(Finding::level).toList();
    }
}
