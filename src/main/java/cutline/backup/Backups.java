package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Hold;
import cutline.archive.Outcome;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.owner.Standing;
import java.time.Instant;

/** Starts and cancels backups, for the command line and the agents' schedule alike. */
public final class Backups {
    private Backups() {}

    public static Operation operation(String id, String startedBy, Instant now, BackupRequest request) {
        Operation backup = new Operation(id, Operation.Kind.BACKUP, startedBy, now, Records.toDocument(request), null);
        return request.hold() == null ? backup : backup.needingWriter(Hold.LEAST_WRITER);
    }

    /** Takes the lock, or throws {@link Refused}. It may be repeated with the same operation after any other error. */
    public static void start(Control control, Operation backup) {
        prepare(control);
        control.operations().start(backup);
    }

    /** What {@link #start} does before it takes the lock. */
    public static void prepare(Control control) {
        Standing.requireNoRefusal(control);
        control.requireClean();
        if (!control.requireSettings().keepLog()) {
            // A standby's log would hold its hidden copies, and its backups no document.
            if (control.operations()
                    .running()
                    .filter(running -> running.kind() == Operation.Kind.STANDBY)
                    .isPresent()) {
                control.operations().requireIdle();
            }
            control.settings().update(Rows.ONLY, Settings::keepingLog);
        }
    }

    /** The result is done if the backup finished first. */
    public static Result cancel(Control control, Archive archive, String id, String cancelledBy, Instant now) {
        return new BackupFinisher(control, archive).fail(Outcome.cancelledBy(id, cancelledBy, now));
    }
}
