package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Starts a backup when a group's log has no image to build on: after a gap, because the shard is new, or because its image
 * was deleted or its {@linkplain cutline.archive.BadHistory history is bad}.
 */
public final class Reimage {
    /** One that failed, was cancelled or copied nothing is not started again at once. */
    private static final Duration RETRY_AFTER = Duration.ofMinutes(5);

    private final Group group;
    private final Control control;
    private final Clock clock;
    private @Nullable Look covered;
    private @Nullable Started last;

    /** While this stays the same, a group that had an image still has one. */
    private record Look(ClusterTime epochStart, List<String> revision) {}

    private record Started(String backup, Duration at) {}

    public Reimage(Group group, Control control, Clock clock) {
        this.group = group;
        this.control = control;
        this.clock = clock;
    }

    public void startIfNeeded(Archive archive) {
        Optional<Epoch> open = archive.log(group.id()).tail().state().openEpoch();
        if (open.isEmpty()) {
            return;
        }
        Look look = new Look(open.get().start(), archive.revision());
        if (look.equals(covered)) {
            return;
        }

        LedgerState ledger = archive.contents();
        GroupView view = archive.group(group, ledger);
        if (!view.coverage().basesIn(open.get()).isEmpty()
                && archive.withdrawals().imageWantedAfter(view).isEmpty()) {
            covered = look;
            last = null;
        } else if (ledger.lastDone().isPresent() && mayStart(ledger)) {
            Operation backup = Backups.operation(
                    Operation.newId(clock.now()),
                    "the agents, as " + group.name() + " needs a new image",
                    clock.now(),
                    new BackupRequest(false, control.rules().bytesPerSecond()));
            Backups.start(control, backup);
            last = new Started(backup.id(), clock.uptime());
        }
    }

    private boolean mayStart(LedgerState ledger) {
        return last == null
                || ledger.backup(last.backup()).stream()
                        .flatMap(backup -> backup.bases().stream())
                        .anyMatch(base -> base.group().equals(group.id()))
                || clock.since(last.at()).compareTo(RETRY_AFTER) > 0;
    }
}
