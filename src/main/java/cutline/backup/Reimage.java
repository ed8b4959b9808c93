package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.base.Clock;
import cutline.control.Control;
import cutline.control.Operation;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Starts a backup when a group's log has no image to build on: after a gap, or because the shard is new. */
public final class Reimage {
    /** One that failed or was cancelled is not started again at once. */
    private static final Duration RETRY_AFTER = Duration.ofMinutes(5);

    private final Group group;
    private final Control control;
    private final Clock clock;
    private @Nullable Epoch covered;
    private @Nullable Duration lastStart;

    public Reimage(Group group, Control control, Clock clock) {
        this.group = group;
        this.control = control;
        this.clock = clock;
    }

    public void startIfNeeded(Archive archive) {
        Optional<Epoch> open = archive.log(group.id()).tail().state().openEpoch();
        if (open.isEmpty()
                || (covered != null && covered.start().equals(open.get().start()))) {
            return;
        }
        LedgerState ledger = archive.contents();
        if (!new GroupView(archive, group, ledger.backups())
                .coverage()
                .basesIn(open.get())
                .isEmpty()) {
            covered = open.get();
            lastStart = null;
        } else if (ledger.lastDone().isPresent()
                && (lastStart == null || clock.since(lastStart).compareTo(RETRY_AFTER) > 0)) {
            String startedBy = "the agents, as " + group.name() + " needs a new image";
            BackupRequest request = new BackupRequest(false, 0);
            Backups.start(control, Backups.operation(Operation.newId(clock.now()), startedBy, clock.now(), request));
            lastStart = clock.uptime();
        }
    }
}
