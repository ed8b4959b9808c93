package cutline.owner;

import com.google.common.base.Suppliers;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.KeptList;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.OldWording;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.oplog.ExcludedNames;
import cutline.past.ClusterAt;
import cutline.run.RunReader;
import cutline.store.StoreAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's note of the backups that its store must have: those with a {@link cutline.archive.Hold}, the kept ones, and the
 * newest, which stands for the rest. A copy, or a bucket that was put back, is given the held ones whose time its log has. Any
 * other that neither expired nor was deleted counts as lost, until it is back or an operator deletes it.
 */
public final class DoneBackups {
    private final Control control;
    private final Rows<Note> rows;
    private final StoreAddress address;
    private final Archive archive;

    /**
     * @param backup without its bases
     * @param store the last that was seen to have it
     * @param hadOwnBases whether that store had written it as a kept backup
     * @param excluded the excluded names when it was first noted
     */
    public record Note(
            Outcome backup,
            StoreAddress store,
            boolean hadOwnBases,
            boolean lost,
            @Nullable List<String> excluded) {
        ClusterTime time() {
            return Objects.requireNonNull(backup.time());
        }

        boolean isHeld() {
            return backup.heldUntil().isPresent();
        }
    }

    private enum Fate {
        /** It expired, was deleted, or needs no note any more. */
        SETTLED,
        /** The log is still to reach it, or it stays in a store that the cluster has left. */
        OPEN,
        LOST
    }

    public DoneBackups(Control control, StoreAddress address, Archive archive) {
        this.control = control;
        this.rows = rowsOf(control);
        this.address = address;
        this.archive = archive;
    }

    private static Rows<Note> rowsOf(Control control) {
        return new Rows<>(control.table(), "done-backups/", Note.class);
    }

    public static Optional<Outcome> outcome(Control control, String id) {
        return rowsOf(control).value(id).map(Note::backup);
    }

    /** Oldest first. */
    public static List<Outcome> lostFrom(Control control, StoreAddress store) {
        return rowsOf(control).list().stream()
                .map(Row::value)
                .filter(note -> note.lost() && note.store().equals(store))
                .sorted(Comparator.comparing(Note::time))
                .map(Note::backup)
                .toList();
    }

    /** An operator gives this backup up. Those that were lost and had no hold of their own go together. */
    public static void giveUp(Control control, String id) {
        Rows<Note> rows = rowsOf(control);
        Predicate<Note> isLostUnheld = note -> note.lost() && !note.isHeld();
        if (rows.value(id).filter(isLostUnheld).isPresent()) {
            rows.deleteAll(row -> isLostUnheld.test(row.value()));
        }
        rows.deleteIf(id, _ -> true);
    }

    /** Enters the held backups that the store lacks. This must come before a later backup, which would let the floor pass them. */
    public void giveBack() {
        List<Note> held = rows.list().stream()
                .map(Row::value)
                .filter(note -> note.backup().hold() != null)
                .sorted(Comparator.comparing(Note::time))
                .toList();
        Supplier<LedgerState> ledger = Suppliers.memoize(archive::contents);
        Supplier<ArchiveView> stored = Suppliers.memoize(archive::viewWithDirtySpans);
        for (Note note : held) {
            Outcome backup = note.backup();
            if (!note.time().isBefore(ledger.get().floor())
                    && ledger.get().backup(backup.id()).isEmpty()
                    && stored.get().window().contains(note.time())) {
                if (archive.outcome(backup.id()).isEmpty()) {
                    withdrawWhatItLacks(note, stored.get());
                }
                // Neither changes a store that has its outcome, as one does after 'delete'.
                archive.begin(backup.id());
                archive.decide(backup.restingOnLogOf(ledger.get()));
            }
        }
    }

    /** A log that catches up goes by today's excluded names, and so can leave out what the backup had. */
    private void withdrawWhatItLacks(Note note, ArchiveView stored) {
        List<String> then = note.excluded();
        if (then == null || archive.exclusions().read().version() == 0) {
            return;
        }
        ClusterTime time = note.time();
        ExcludedNames leftOut = new ExcludedNames(0, then);
        String reason = OldWording.IN_KEPT_BACKUP + note.backup().id()
                + ", this store lacks what was excluded before its log had caught up";
        archive.withdrawals()
                .withdraw(
                        ClusterAt.of(stored.ignoringWithdrawals(), time, new RunReader(archive.store()))
                                .excluded()
                                .stream()
                                .map(collection -> Withdrawal.visible(collection.db() + "." + collection.name()))
                                .filter(name -> !leftOut.contains(name))
                                .map(name -> new Withdrawal(
                                        time.previous(),
                                        time,
                                        name,
                                        reason,
                                        time.instant(),
                                        null,
                                        Withdrawal.Ground.KEPT_BACKUP))
                                .toList());
    }

    /** Notes what is new in the store, and what has gone from it. Anyone may call it at any time. */
    public void compare() {
        // In the order in which a backup passes through them, so that none is missed on its way.
        Map<String, Row<Note>> known = new HashMap<>();
        rows.list().forEach(row -> known.put(row.value().backup().id(), row));
        LedgerState ledger = archive.contents();
        KeptList kept = archive.keptBackups().read();

        toNote(ledger, kept, known).forEach((id, note) -> write(Optional.ofNullable(known.remove(id)), note));
        Supplier<ArchiveView> stored = Suppliers.memoize(archive::viewWithDirtySpans);
        for (Row<Note> row : known.values()) {
            Note note = row.value();
            switch (fateOf(row, ledger, kept, stored)) {
                case SETTLED -> rows.delete(row);
                case LOST ->
                    write(
                            Optional.of(row),
                            new Note(note.backup(), address, note.hadOwnBases(), true, note.excluded()));
                case OPEN -> {}
            }
        }
    }

    /** For a caller that may not have heard of a move to another store. */
    public void compareIfInUse() {
        if (control.requireSettings().store().equals(address)) {
            compare();
        }
    }

    private Map<String, Note> toNote(LedgerState ledger, KeptList kept, Map<String, Row<Note>> known) {
        Supplier<List<String>> excluded =
                Suppliers.memoize(() -> archive.exclusions().read().names());
        BiFunction<Outcome, Boolean, Note> noteOf = (backup, hasOwnBases) -> {
            Row<Note> seen = known.get(backup.id());
            return new Note(
                    backup.withBases(List.of()),
                    address,
                    hasOwnBases,
                    false,
                    seen == null ? excluded.get() : seen.value().excluded());
        };
        Map<String, Note> notes = new LinkedHashMap<>();
        Stream.concat(
                        ledger.unexpired().stream().filter(backup -> backup.isDone() && backup.hold() != null),
                        ledger.lastDone().stream())
                .forEach(backup -> notes.put(backup.id(), noteOf.apply(backup, false)));
        kept.backups().forEach(backup -> notes.put(backup.id(), noteOf.apply(backup.outcome(), backup.isWritten())));
        return notes;
    }

    private void write(Optional<Row<Note>> seen, Note note) {
        if (!seen.map(Row::value).equals(Optional.of(note))) {
            rows.writeOver(seen, note.backup().id(), note);
        }
    }

    private Fate fateOf(Row<Note> row, LedgerState ledger, KeptList kept, Supplier<ArchiveView> stored) {
        Note note = row.value();
        ClusterTime time = note.time();
        boolean isStillHeld =
                note.backup().heldUntil().filter(row.readAt()::isBefore).isPresent();
        boolean hasMoved = !note.store().equals(address);
        boolean isBelowFloor = time.isBefore(ledger.floor());
        if (hasMoved && !isStillHeld) {
            // A label is given back once the log has its time.
            return note.backup().hold() == null || isBelowFloor ? Fate.SETTLED : Fate.OPEN;
        }
        // An outcome outlasts its backup's expiry and deletion.
        if (archive.outcome(note.backup().id()).filter(Outcome::isDone).isPresent()) {
            boolean wasDropped = note.hadOwnBases() ? kept.lastChosen().isBefore(time) : isStillHeld;
            boolean staysLost = note.lost() && note.hadOwnBases();
            return isBelowFloor && (wasDropped || staysLost) ? Fate.LOST : Fate.SETTLED;
        }
        if (hasMoved && startedAfter(time, ledger)) {
            return Fate.OPEN;
        }
        if (stored.get().window().contains(time)) {
            return note.backup().hold() == null ? Fate.SETTLED : Fate.OPEN;
        }
        return stored.get().awaitsLogThrough(time) ? Fate.OPEN : Fate.LOST;
    }

    private static boolean startedAfter(ClusterTime time, LedgerState ledger) {
        return ledger.backups().stream()
                .map(Outcome::time)
                .filter(Objects::nonNull)
                .allMatch(time::isBefore);
    }
}
