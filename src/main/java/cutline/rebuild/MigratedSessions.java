package cutline.rebuild;

import cutline.base.ClusterTime;
import cutline.oplog.LoggedSessions;
import cutline.run.Version;
import java.util.function.Consumer;

/**
 * Picks the writes that a migration may have taken along from its donor's session notes, which must come oldest first.
 * A note has only the time at which its slice ends, so the slice that holds the migration counts whole, however long it is.
 * Later slices are left out: their writes never reached the recipient, and a retry must go through there.
 */
final class MigratedSessions implements Consumer<Version> {
    private final ClusterTime migration;
    private final Consumer<LoggedSessions.LastWrite> out;
    private ClusterTime lastSlice = ClusterTime.MAX;

    MigratedSessions(ClusterTime migration, Consumer<LoggedSessions.LastWrite> out) {
        this.migration = migration;
        this.out = out;
    }

    @Override
    public void accept(Version note) {
        if (note.time().isAfter(lastSlice)) {
            return;
        }
        if (!note.time().isBefore(migration)) {
            lastSlice = note.time();
        }
        LoggedSessions.in(note).forEach(out);
    }
}
