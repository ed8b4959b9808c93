package cutline.inspect;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.control.RowCopies;
import java.util.ArrayList;
import java.util.List;

/** Reads the store's records that belong to no group, and that taking a view of it may not read. */
public final class RecordCheck {
    private RecordCheck() {}

    /** Of each kind that a restore to {@code from} or later needs, the first that no spare makes up for. */
    public static List<Damaged> lost(Archive archive, ClusterTime from) {
        List<Runnable> readers = List.of(
                () -> archive.erasures().from(from),
                RowCopies.ofTtlPauses(archive.store())::read,
                RowCopies.ofDeferrals(archive.store())::read,
                archive.keptBackups()::read,
                archive.exclusions()::read);
        List<Damaged> lost = new ArrayList<>();
        for (Runnable reader : readers) {
            try {
                reader.run();
            } catch (Damaged damaged) {
                lost.add(damaged);
            }
        }
        return lost;
    }
}
