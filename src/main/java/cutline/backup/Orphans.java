package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.DirtySpan;
import cutline.archive.LedgerState;
import cutline.archive.LogState;
import cutline.archive.Outcome;
import cutline.archive.Pin;
import cutline.base.ClusterTime;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.job.HeldLease;
import cutline.owner.DoneBackups;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Ends what the ledger still has of operations that the control tables have lost, as they do when disks are put back. The
 * leader of a backup does it, as nothing else can be running while that backup has the lock.
 */
record Orphans(BackupJob job, HeldLease heldLease) {
    /** A pin under any other name does not go by the lock. */
    private static final Pattern OPERATION_ID = Pattern.compile("\\d{8}-\\d{6}-\\w+");

    /** Ends the other undecided backups, and frees the pins of restores. */
    void endOperations() {
        Archive archive = job.archive();
        LedgerState seen = archive.ledger().read();
        List<String> backups = seen.undecided().stream()
                .filter(id -> !id.equals(job.operation().id()))
                .toList();
        List<String> restores = seen.pins().stream()
                .map(Pin::operation)
                .filter(OPERATION_ID.asMatchPredicate())
                .toList();
        if ((backups.isEmpty() && restores.isEmpty()) || !stillHasLock()) {
            return;
        }
        for (String id : restores) {
            postEnded(id);
            archive.ledger().unpin(id);
        }
        for (String id : backups) {
            outcomeOf(id, seen).ifPresent(outcome -> {
                postEnded(id);
                new BackupFinisher(job.control(), archive).end(outcome);
            });
        }
    }

    private void postEnded(String id) {
        heldLease.post("the store still names " + id + ", which is not running; it counts as ended");
    }

    /** A copy, or a bucket that was put back, lacks the outcome of a backup that has a result. Empty until the log has its time. */
    private Optional<Outcome> outcomeOf(String id, LedgerState ledger) {
        Instant now = job.clock().now();
        Optional<Outcome> noted = DoneBackups.outcome(job.control(), id);
        Result result = job.control()
                .operations()
                .result(id)
                .or(() -> noted.map(BackupFinisher::resultOf))
                .orElse(null);
        if (result == null || !result.done() || result.time() == null) {
            String reason = result == null ? null : result.reason();
            return Optional.of(
                    Outcome.failed(id, Objects.requireNonNullElse(reason, "the control tables lost it"), now));
        }
        ClusterTime time = result.time();
        ArchiveView view = job.archive().view().ignoringWithdrawals();
        if (view.window().contains(time) || time.isBefore(ledger.floor())) {

            return Optional.of(new Outcome(
                            id,
                            time,
                            result.reason(),
                            time.instant(),
                            false,
                            result.bytesRead(),
                            result.bytesStored(),
                            0,
                            List.of())
                    .withHold(noted.map(Outcome::hold).orElse(null))
                    .restingOnLogOf(ledger));
        }
        return view.awaitsLogThrough(time)
                ? Optional.empty()
                : Optional.of(Outcome.failed(id, "it was done, but this store lacks the images that it copied", now));
    }

    /**
     * Ends {@code spans} at {@code time} if every group's log has broken since they began, as it does when all disks go
     * back. A group whose log runs on still has what the restore did to it, and the mixture is then real. Of a span that
     * is only feared, the control tables know better.
     */
    boolean endDirty(List<DirtySpan> spans, List<LogState> logs, ClusterTime time) {
        boolean undone = spans.stream()
                .filter(span -> !span.operation().equals(DirtySpan.UNKNOWN_OPERATION)
                        || job.control().dirtyMark().value(Rows.ONLY).isPresent())
                .allMatch(span -> logs.stream()
                        .flatMap(log -> log.openEpoch().stream())
                        .allMatch(epoch -> epoch.start().isAfter(span.after())));
        if (undone && stillHasLock()) {
            heldLease.post("the cluster shows nothing of a restore that the store had as unfinished");
            job.archive().ledger().endDirty(time);
        }
        return undone;
    }

    /** The lock is freed only after the outcome, and a read of the store is never stale. */
    private boolean stillHasLock() {
        String id = job.operation().id();
        return job.control().operations().isRunning(id)
                && job.archive().outcome(id).isEmpty();
    }
}
