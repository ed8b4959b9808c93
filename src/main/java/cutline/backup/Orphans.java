package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.DirtySpan;
import cutline.archive.LedgerState;
import cutline.archive.LogState;
import cutline.archive.Outcome;
import cutline.archive.Pin;
import cutline.base.ClusterTime;
import cutline.control.Rows;
import cutline.job.HeldLease;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Ends what the ledger still has of operations that the control tables have lost, as they do when disks are put back. The
 * leader of a backup does it, as nothing else can be running while that backup has the lock.
 */
record Orphans(BackupJob job, HeldLease heldLease) {
    /** A pin under any other name does not go by the lock. */
    private static final Pattern OPERATION_ID = Pattern.compile("\\d{8}-\\d{6}-\\w+");

    /** Fails the other undecided backups, and frees the pins of restores. */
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
        Stream.concat(backups.stream(), restores.stream())
                .forEach(id ->
                        heldLease.post("the store still names " + id + ", which is not running; it counts as ended"));
        restores.forEach(archive.ledger()::unpin);
        backups.forEach(id -> new BackupFinisher(job.control(), archive)
                .end(Outcome.failed(
                        id, "the control tables lost it", job.clock().now())));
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
