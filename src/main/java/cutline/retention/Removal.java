package cutline.retention;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.LedgerState;
import cutline.store.ObjectStore.Listed;
import java.util.List;

/**
 * Removes garbage from every group at an operator's request, with no grace period.
 *
 * @param laterBytes what has to wait for a running restore, or for a group's compactor to let go of it
 */
public record Removal(long bytes, long laterBytes) {
    /** What would go, in time, if the ledger were {@code ledger}. It removes nothing. */
    public static Removal predict(Archive archive, LedgerState ledger) {
        return new Removal(
                ledger.groups().stream()
                        .mapToLong(group -> bytes(new Sweep(archive, group).predict(ledger)))
                        .sum(),
                0);
    }

    public static Removal ofGarbage(Archive archive) {
        long bytes = 0;
        for (Group group : archive.contents().groups()) {
            bytes += delete(archive, new Sweep(archive, group).find());
        }
        return new Removal(bytes, predict(archive, archive.contents()).bytes());
    }

    /** What is left of one backup that the ledger no longer lists. */
    public static Removal ofBackup(Archive archive, String backup) {
        long bytes = 0;
        for (Group group : archive.contents().groups()) {
            Garbage all = new Sweep(archive, group).find();
            bytes += delete(archive, new Garbage(ofBackup(all.objects(), backup, group), all.pins()));
        }
        return new Removal(bytes, 0);
    }

    /** What {@link #ofBackup(Archive, String)} would remove if the ledger were {@code ledger}. */
    public static Removal predictOfBackup(Archive archive, LedgerState ledger, String backup) {
        return new Removal(
                ledger.groups().stream()
                        .mapToLong(group -> bytes(ofBackup(new Sweep(archive, group).predict(ledger), backup, group)))
                        .sum(),
                0);
    }

    private static List<Listed> ofBackup(List<Listed> objects, String backup, Group group) {
        String prefix = Archive.imageFolder(backup, group.id()) + "/";
        return objects.stream()
                .filter(object -> object.key().startsWith(prefix))
                .toList();
    }

    private static long delete(Archive archive, Garbage garbage) {
        return garbage.tryDelete(archive) ? bytes(garbage.objects()) : 0;
    }

    private static long bytes(List<Listed> objects) {
        return objects.stream().mapToLong(Listed::size).sum();
    }
}
