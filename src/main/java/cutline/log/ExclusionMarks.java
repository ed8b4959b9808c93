package cutline.log;

import cutline.archive.Exclusions;
import cutline.base.ClusterTime;
import cutline.control.ControlSnapshot;
import cutline.fold.CatalogEdit;
import cutline.fold.CatalogEntry;
import cutline.oplog.Destinations;
import cutline.oplog.ExcludedCollections;
import cutline.oplog.ExcludedNames;
import cutline.run.Key;
import cutline.run.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Lets one mark stand for all of a collection's excluded writes, until its name or the list changes. That is sound because a
 * copy that follows the same list marks the collection too. So no write may be left out by a list that has been replaced.
 */
final class ExclusionMarks {
    private static final long AFTER_ITS_ENTRY = Integer.MAX_VALUE;

    private final Exclusions stored;
    private final Supplier<ControlSnapshot> control;
    private final ExcludedNames inUse;
    private final Map<Key, ClusterTime> marked = new HashMap<>();
    private final ExcludedCollections collections;
    private final Map<Key, Version> lastOfWorking = new HashMap<>();
    private List<String> announced;
    private boolean hasLeftOut;
    private List<UUID> idle = List.of();

    /** What has been read since the last slice must be read again. */
    static final class ListChanged extends RuntimeException {
        ListChanged() {
            super("the excluded names have changed");
        }
    }

    ExclusionMarks(Exclusions stored, Supplier<ControlSnapshot> control, Destinations destinations) {
        this.stored = stored;
        this.control = control;
        this.announced = control.get().rules().excluded();
        this.inUse = stored.read();
        this.collections = new ExcludedCollections(inUse, destinations);
    }

    /** Without a mark of its own, a collection that gets no more writes would go into every later base and kept backup. */
    void findIdle(List<CatalogEntry> unmarked) {
        idle = unmarked.stream()
                .filter(entry -> inUse.contains(entry.namespace()))
                .map(CatalogEntry::uuid)
                .toList();
    }

    /** Their marks, once. {@code time} is that of the first entry after the stored log. */
    List<Version> takeIdle(ClusterTime time) {
        if (idle.isEmpty()) {
            return List.of();
        }
        List<Version> marks = idle.stream()
                .map(collection -> CatalogEdit.exclusion(collection, time, AFTER_ITS_ENTRY))
                .toList();
        idle = List.of();
        return marks;
    }

    ExcludedCollections collections() {
        return collections;
    }

    /**
     * The marks that end a slice. A copy may not find a working collection's destination, and then does not mark it. So a mark
     * must follow every write that is left out of one.
     */
    List<Version> takeLastOfWorking() {
        List<Version> marks = List.copyOf(lastOfWorking.values());
        lastOfWorking.clear();
        return marks;
    }

    /** False for a mark that an earlier one makes needless. A prepared transaction's may be for an earlier time. */
    boolean isNeeded(Version version) {
        if (version.kind() != Version.Kind.DDL
                && (marked.isEmpty() || !version.key().collection().equals(Key.CATALOG))) {
            return true;
        }
        if (!CatalogEdit.isExclusion(version)) {
            marked.remove(version.key());
            return true;
        }
        hasLeftOut = true;
        ClusterTime earlier = marked.get(version.key());
        if (earlier != null && !earlier.isAfter(version.time())) {
            if (collections.containsForDestination(version.key())) {
                lastOfWorking.put(version.key(), version);
            }
            return false;
        }
        marked.put(version.key(), version.time());
        return true;
    }

    /** Ask before each slice is stored. It reads the store only if the answer matters, or the control tables suggest a change. */
    boolean isOutdated() {
        ControlSnapshot now = control.get();
        boolean inDoubt = hasLeftOut || !now.rules().excluded().equals(announced);
        announced = now.rules().excluded();
        hasLeftOut = false;
        if (now.operation() != null) {
            // An agent of an older release may be copying, and it marks nothing.
            marked.clear();
        }
        return inDoubt && !stored.read().equals(inUse);
    }
}
