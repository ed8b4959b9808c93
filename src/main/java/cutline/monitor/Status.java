package cutline.monitor;

import cutline.archive.KeptList;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.control.BackupRules;
import cutline.control.BuildCheck;
import cutline.control.CopyReport;
import cutline.control.DirtyMark;
import cutline.control.LateMember;
import cutline.control.Result;
import cutline.control.Settings;
import cutline.restore.deferred.Deferral;
import cutline.standby.StandbyStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the control tables and the store say of a cluster.
 *
 * @param at from the database's clock
 * @param settings null before {@code init}
 * @param writesBlocked by whoever it was
 * @param lastResult of the operation that ended last
 * @param expiryPaused the restored collections whose documents do not expire
 */
public record Status(
        Instant at,
        @Nullable Settings settings,
        BackupRules rules,
        Objectives objectives,
        Stored stored,
        List<GroupStatus> groups,
        @Nullable Running running,
        @Nullable StandbyStatus standby,
        @Nullable DirtyMark dirty,
        boolean writesBlocked,
        @Nullable Result lastResult,
        Checks checks,
        Proofs proofs,
        List<String> expiryPaused,
        List<Deferral> deferredIndexes,
        List<CopyReport> copies,
        List<LateMember> lateMembers,
        List<BuildCheck> doubtedBuilds) {

    /** The lists are oldest first, and {@code restorable} lacks what is {@link TooNew}. They are empty, {@code encrypted} means nothing, and {@code error} says why, if the store could not be read or is {@code foreign}: another cluster's. */
    public record Stored(
            List<Span> restorable,
            List<Outcome> backups,
            boolean encrypted,
            @Nullable String error,
            boolean foreign,
            KeptList kept,
            long bytes,
            List<Span> tooNew) {
        static Stored unread(@Nullable String error, boolean foreign) {
            return new Stored(List.of(), List.of(), false, error, foreign, KeptList.EMPTY, 0, List.of());
        }

        public Optional<Outcome> lastGoodBackup() {
            return backups.reversed().stream().filter(Outcome::isDone).findFirst();
        }
    }

    /** How far its stored log is behind, or on a standby its copy. */
    public Optional<Duration> lagOf(GroupStatus group) {
        return standby == null
                ? group.lag(at)
                : standby.mirrorOn(group.name())
                        .map(shard -> shard.stand().time())
                        .map(standby::ageOf);
    }

    /** Whether every group should have an image and a log by now. */
    boolean expectsLog() {
        return stored.lastGoodBackup().isPresent() || !stored.restorable().isEmpty();
    }
}
