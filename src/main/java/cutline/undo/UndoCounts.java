package cutline.undo;

import com.google.common.util.concurrent.AtomicLongMap;
import cutline.undo.write.Fate;

/** How many documents met each end. One with any field in conflict counts as a conflict, and as nothing else. */
public record UndoCounts(long updated, long reinserted, long removed, long unchanged, long conflicts, long erased) {
    public static final UndoCounts NONE = new UndoCounts(0, 0, 0, 0, 0, 0);

    static UndoCounts of(AtomicLongMap<Fate> fates) {
        return new UndoCounts(
                fates.get(Fate.UPDATED),
                fates.get(Fate.REINSERTED),
                fates.get(Fate.REMOVED),
                fates.get(Fate.UNCHANGED),
                fates.get(Fate.KEPT) + fates.get(Fate.PARTLY_KEPT),
                fates.get(Fate.ERASED));
    }

    public long undone() {
        return updated + reinserted + removed;
    }

    UndoCounts plus(UndoCounts other) {
        return new UndoCounts(
                updated + other.updated,
                reinserted + other.reinserted,
                removed + other.removed,
                unchanged + other.unchanged,
                conflicts + other.conflicts,
                erased + other.erased);
    }
}
