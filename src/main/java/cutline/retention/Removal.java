package cutline.retention;

import cutline.archive.Archive;
import cutline.archive.KeptList;
import cutline.archive.LedgerState;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Removes garbage from every group at an operator's request, with no grace period. Like the agents, it deletes only what
 * two looks agree on.
 *
 * @param laterBytes what has to wait for a running restore, or for a group's compactor to let go of it
 */
public record Removal(long bytes, long laterBytes) {
    /** What would go, in time, if the store held these two. It removes nothing. */
    public static Removal predict(Archive archive, LedgerState ledger, KeptList kept) {
        return inEachGroup(archive, ledger, () -> kept, sweep -> {
            Sweep.Found found = sweep.find(() -> ledger);
            return new Removal(
                    found.now().bytes(archive.store()) + found.later().bytes(archive.store()), 0);
        });
    }

    public static Removal ofGarbage(Archive archive) {
        return inEachGroup(archive, archive.contents(), archive.keptBackups()::read, sweep -> {
            Sweep.Found found = sweep.find(archive::contents);
            return delete(archive, found.now(), sweep::find)
                    .plus(new Removal(0, found.later().bytes(archive.store())));
        });
    }

    /** What is left of one backup that the ledger no longer lists. */
    public static Removal ofBackup(Archive archive, String backup) {
        return inEachGroup(
                archive,
                archive.contents(),
                archive.keptBackups()::read,
                sweep -> delete(archive, () -> sweep.findOfBackup(backup, archive::contents))
                        .plus(delete(archive, () -> sweep.findOfKept(backup))));
    }

    /** What {@link #ofBackup(Archive, String)} would remove if the ledger were {@code ledger}. */
    public static Removal predictOfBackup(Archive archive, LedgerState ledger, String backup) {
        KeptList kept = archive.keptBackups().read().without(each -> each.id().equals(backup));
        return inEachGroup(
                archive,
                ledger,
                () -> kept,
                sweep -> new Removal(
                        sweep.findOfBackup(backup, () -> ledger).bytes(archive.store())
                                + sweep.findOfKept(backup).bytes(archive.store()),
                        0));
    }

    private static Removal inEachGroup(
            Archive archive, LedgerState ledger, Supplier<KeptList> kept, Function<Sweep, Removal> work) {
        return archive.store().each(ledger.groups(), group -> work.apply(new Sweep(archive, group, kept))).stream()
                .reduce(new Removal(0, 0), Removal::plus);
    }

    private static Removal delete(Archive archive, Supplier<Garbage> look) {
        return delete(archive, look.get(), look);
    }

    private static Removal delete(Archive archive, Garbage seen, Supplier<Garbage> secondLook) {
        Garbage garbage = seen.isEmpty() ? seen : seen.alsoIn(secondLook.get());
        long size = garbage.bytes(archive.store());
        return garbage.tryDelete(archive, DeletePace.ofCommand()) ? new Removal(size, 0) : new Removal(0, size);
    }

    private Removal plus(Removal other) {
        return new Removal(bytes + other.bytes, laterBytes + other.laterBytes);
    }
}
