package cutline.owner;

import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The cluster's note of the full copies that may hold what no oplog does, such as changes to a standalone member. A store that
 * lacks one would fill those times in from the oplog, and wrongly. A note goes once its copy is shown to agree with the log.
 */
public final class UnprovenCopies {
    private final Rows<Notes> rows;
    private final Archive archive;

    public record Notes(List<Copy> copies) {}

    /** See {@link Base} for the times. */
    public record Copy(String backup, String group, ClusterTime from, ClusterTime time) {}

    public UnprovenCopies(Control control, Archive archive) {
        this.rows = new Rows<>(control.table(), "unproven-copies", Notes.class);
        this.archive = archive;
    }

    /** Before the backup's result is given. A store's first backup has no log to disagree with. */
    public void note(Outcome backup, List<Base> allLogged) {
        if (backup.bases().isEmpty()
                || archive.ledger().read().backups().stream()
                                .filter(Outcome::isDone)
                                .count()
                        < 2) {
            return;
        }
        List<Copy> copies = backup.bases().stream()
                .filter(base -> !allLogged.contains(base))
                .map(base -> new Copy(backup.id(), base.group(), base.from(), base.time()))
                .toList();
        update(all -> Stream.concat(all.stream(), copies.stream()).distinct().toList());
    }

    /** Withdraws what the store lacks a copy for, which also has the group copied again. With no note it costs one small read. */
    public void reconcile(Group group, Instant now) {
        List<Copy> own = copiesIn(rows.get(Rows.ONLY)).stream()
                .filter(copy -> copy.group().equals(group.id()))
                .toList();
        if (own.isEmpty()) {
            return;
        }
        LedgerState ledger = archive.contents();
        GroupView stored = archive.group(group, ledger);
        for (Copy copy : own) {
            if (copy.time().isBefore(ledger.floor()) || agreesWithLog(copy, stored)) {
                update(all -> all.stream().filter(other -> !other.equals(copy)).toList());
            } else if (isLacking(copy, stored)) {
                BadHistory bad = new BadHistory(
                        group.id(),
                        BadHistory.Kind.WRONG,
                        copy.time().previous(),
                        copy.from().previous());
                String reason = "this store lacks the full copy of " + group.name() + " that backup " + copy.backup()
                        + " made, which may hold changes that are in no oplog";
                archive.withdrawals().report(bad, null, reason, now);
            }
        }
    }

    private static boolean agreesWithLog(Copy copy, GroupView stored) {
        return stored.seams().stream()
                .filter(seam -> seam.id().lineAfter().equals(copy.from()))
                .flatMap(seam -> stored.layers().verdictOn(seam).stream())
                .anyMatch(verdict -> verdict.differing().isEmpty());
    }

    /** A store that still has the outcome has had the image, and an operator has deleted it. */
    private boolean isLacking(Copy copy, GroupView stored) {
        List<Base> bases = stored.succession();
        return !bases.isEmpty()
                && stored.lineOf(bases.getLast()).isBefore(copy.from())
                && archive.outcome(copy.backup())
                        .filter(outcome -> !outcome.bases().isEmpty())
                        .isEmpty();
    }

    private void update(UnaryOperator<List<Copy>> change) {
        while (true) {
            Optional<Row<Notes>> row = rows.get(Rows.ONLY);
            if (rows.writeOver(row, Rows.ONLY, new Notes(change.apply(copiesIn(row))))
                    .isPresent()) {
                return;
            }
        }
    }

    private static List<Copy> copiesIn(Optional<Row<Notes>> row) {
        return row.map(found -> found.value().copies()).orElse(List.of());
    }
}
