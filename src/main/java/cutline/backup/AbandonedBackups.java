package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.Outcome;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;

/**
 * Backups that were ended while their store was away. The lock is freed at once, as a restore from another store may be
 * waiting for it, and the store is told when it is back.
 */
public record AbandonedBackups(Control control) {
    private static final Duration RESULT_FOLLOWS_WITHIN = Duration.ofSeconds(5);
    private static final Duration BEGINS_WITHIN = Duration.ofMinutes(2);

    public record Abandoned(StoreAddress store, Outcome outcome) {}

    /**
     * A leader proposes "done" only after it has published a cut in the lock row, so a backup that had none has failed for
     * good. For any other the result is empty, because its leader's outcome may be in the store or on its way there.
     */
    public Optional<Result> abandon(Outcome failed) {
        rows().insert(failed.id(), new Abandoned(control.requireSettings().store(), failed));
        Optional<Operation> last = control.operations().evict(failed.id());
        return last.isPresent() && last.get().cut() == null
                ? Optional.of(control.operations().finish(BackupFinisher.resultOf(failed)))
                : control.operations().result(failed.id());
    }

    /** For whoever waits for it: with no agent in the leading group, nothing else would end one that has not begun. */
    public void abandonIfUnattended(String id, Instant now) {
        if (control.operations().untouchedFor(id).compareTo(BEGINS_WITHIN) > 0
                && control.leases().of(id).stream()
                        .noneMatch(row -> row.value().group().leads())
                && LiveAgents.of(control).in(Group::leads).all().isEmpty()) {
            abandon(Outcome.failed(id, "no agent is running that could begin it; see 'cutline status'", now));
        }
    }

    /** Whether only the store can tell how that backup ended. */
    public boolean awaitsStore(String id) {
        return rows().get(id)
                        .filter(row -> row.age().compareTo(RESULT_FOLLOWS_WITHIN) > 0)
                        .isPresent()
                && !control.operations().hasEnded(id);
    }

    /** It costs one small read when there is nothing to do. */
    public void settle(Function<StoreAddress, Archive> archives) {
        for (Row<Abandoned> row : rows().list()) {
            Outcome failed = row.value().outcome();
            StoreAddress store = control.requireSettings().store();
            Archive archive = archives.apply(store);
            // A copy that has been moved to may have its outcome too.
            if (store.isSameFolder(row.value().store())
                    || archive.outcome(failed.id()).isPresent()) {
                new BackupFinisher(control, archive).fail(failed);
            } else {
                control.operations().finish(BackupFinisher.resultOf(failed));
            }
            rows().delete(row);
        }
    }

    private Rows<Abandoned> rows() {
        return new Rows<>(control.table(), "abandoned-backup/", Abandoned.class);
    }
}
