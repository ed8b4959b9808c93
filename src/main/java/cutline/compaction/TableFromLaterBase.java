package cutline.compaction;

import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.fold.Folded;
import cutline.fold.Unfoldable;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * One of the servers' own small tables at {@code time}, read backwards from a later base. A lost run counts for every collection
 * between its first key and its last, so it seldom had anything of such a table.
 */
record TableFromLaterBase(GroupView view, RunReader reader, UUID table, ClusterTime time) {
    /** Empty unless the log up to {@code later} shows that no row of that time has changed. */
    Optional<List<Version>> imagesFrom(Base later) {
        if (!later.time().isAfter(time) || !view.isLogWhole(time, later.time())) {
            return Optional.empty();
        }
        KeyRange range = KeyRange.of(table);
        Set<Key> inserted = new HashSet<>();
        try (Cursor<Version> changes = reader.scan(
                        view.logRuns(time, later.time()).in(range), range)
                .filter(change -> change.time().isAfter(time) && !change.time().isAfter(later.time()))) {
            while (changes.hasNext()) {
                Version change = changes.next();
                if (inserted.add(change.key()) && change.kind() != Version.Kind.INSERT) {
                    return Optional.empty();
                }
            }
        }
        GroupAt state = new GroupAt(reader, view.sources(later, later.time()));
        try {
            return state.collection(table)
                    .map(_ -> state.documents(range)
                            .filter(row -> !inserted.contains(row.key()))
                            .map(this::imageOf)
                            .toList());
        } catch (Unfoldable inDoubt) {
            return Optional.empty();
        }
    }

    private Version imageOf(Folded row) {
        return new Version(row.key(), time, 0, Version.Kind.IMAGE, row.bytes());
    }
}
