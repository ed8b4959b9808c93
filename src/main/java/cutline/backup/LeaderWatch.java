package cutline.backup;

import cutline.archive.Outcome;
import cutline.base.Clock;
import cutline.base.Units;
import cutline.control.Control;
import cutline.control.ControlSnapshot;
import cutline.control.Leases;
import cutline.control.Operation;
import java.time.Duration;

/**
 * Ends a backup that has had no leader for as long as a store may be away. Agents that cannot use the store claim nothing,
 * so no failed attempts add up, and the backup would keep the lock for ever.
 */
public final class LeaderWatch {
    private final Control control;
    private final Clock clock;
    private String unled = "";
    private Duration unledSince = Duration.ZERO;

    public LeaderWatch(Control control, Clock clock) {
        this.control = control;
        this.clock = clock;
    }

    /** Call it every few seconds, with the leading group's rows as they were just read. */
    public void look(ControlSnapshot seen) {
        Operation running = seen.operation();
        if (running == null
                || running.kind() != Operation.Kind.BACKUP
                || seen.lease(running.id()).filter(row -> !Leases.isFree(row)).isPresent()) {
            unled = "";
        } else if (!unled.equals(running.id())) {
            unled = running.id();
            unledSince = clock.uptime();
        } else if (clock.since(unledSince).compareTo(BackupJob.LONGEST_STORE_OUTAGE) > 0) {
            String reason = "no agent could lead it for " + Units.span(BackupJob.LONGEST_STORE_OUTAGE)
                    + "; check the store, and see 'cutline status'";
            new AbandonedBackups(control).abandon(Outcome.failed(unled, reason, clock.now()));
        }
    }
}
