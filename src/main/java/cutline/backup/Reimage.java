package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.Sources;
import cutline.base.Clock;
import cutline.base.Damaged;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.past.LostOrder;
import cutline.run.RunReader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Starts a backup when a group's log has no image to build on: after a gap, because the shard is new, or because only the
 * database still knows the order of a capped collection.
 */
public final class Reimage {
    /** One that failed or was cancelled is not started again at once. */
    private static final Duration RETRY_AFTER = Duration.ofMinutes(5);

    private final Group group;
    private final Control control;
    private final Clock clock;
    private @Nullable Epoch covered;
    private @Nullable Base withoutOrder;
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
        GroupView view = new GroupView(archive, group, ledger.backups());
        List<Base> bases = view.coverage().basesIn(open.get());
        if (bases.isEmpty()) {
            start(ledger, new BackupRequest(false, 0));
        } else if (lacksOrder(archive, view, bases.getLast())) {
            // Any other backup would build on that base.
            start(ledger, new BackupRequest(true, 0));
        } else {
            covered = open.get();
            lastStart = null;
        }
    }

    /** The log before the base is left out of it, as that may expire before compaction has saved what it says. */
    private boolean lacksOrder(Archive archive, GroupView view, Base base) {
        if (view.isCompacted(base) && !base.equals(withoutOrder)) {
            try {
                Sources alone = view.sourcesAt(base.time()).withoutEarlierLog();
                withoutOrder =
                        LostOrder.in(new RunReader(archive.store()), alone).isEmpty() ? null : base;
            } catch (Damaged _) {
                return false; // Reading it again would not help, and compaction reports it.
            }
        }
        return base.equals(withoutOrder);
    }

    private void start(LedgerState ledger, BackupRequest request) {
        if (ledger.lastDone().isPresent()
                && (lastStart == null || clock.since(lastStart).compareTo(RETRY_AFTER) > 0)) {
            String startedBy = "the agents, as " + group.name() + " needs a new image";
            Backups.start(control, Backups.operation(Operation.newId(clock.now()), startedBy, clock.now(), request));
            lastStart = clock.uptime();
        }
    }
}
