package cutline.compaction;

import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.Folded;
import cutline.fold.Unfoldable;
import cutline.past.FeatureVersions;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import java.util.ArrayList;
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
        if (!isLoggedUpTo(later)) {
            return Optional.empty();
        }
        KeyRange range = KeyRange.of(table);
        Set<Key> inserted = new HashSet<>();
        try (Cursor<Version> changes =
                changesIn(view.logRuns(time, later.time()).in(range), later)) {
            while (changes.hasNext()) {
                Version change = changes.next();
                if (inserted.add(change.key()) && change.kind() != Version.Kind.INSERT) {
                    return Optional.empty();
                }
            }
        }
        return rowsIn(later, inserted);
    }

    /** A time by which every row of that time had been deleted, whatever the lost runs held. Empty if {@code later} may have one. */
    Optional<ClusterTime> goneBy(Base later) {
        if (!isLoggedUpTo(later)) {
            return Optional.empty();
        }
        ClusterTime end = time;
        List<Version> changes = new ArrayList<>();
        for (RunRef run : view.logRuns(time, later.time()).in(KeyRange.of(table))) {
            Optional<List<Version>> own =
                    Salvage.read(() -> changesIn(List.of(run), later).toList());
            own.ifPresent(changes::addAll);
            end = own.isPresent() ? end : end.max(run.newest());
        }
        changes.sort(null);
        Set<Key> inserted = new HashSet<>();
        for (Version change : changes) {
            if (change.kind() == Version.Kind.INSERT) {
                inserted.add(change.key());
            } else if (!inserted.contains(change.key())) {
                end = end.max(change.time());
            }
        }
        return rowsIn(later, inserted).filter(List::isEmpty).isPresent() ? Optional.of(end) : Optional.empty();
    }

    /** For the table of the feature compatibility version: the higher of the two around that time, as part-way through a change. */
    Optional<List<Version>> withHigherVersion() {
        Optional<List<Version>> earlier = view.coverage().baseFor(time).flatMap(this::readableRowsIn);
        return view.bases().stream()
                .filter(base -> base.time().isAfter(time))
                .flatMap(base -> readableRowsIn(base).stream())
                .findFirst()
                .map(later -> earlier.filter(rows -> FeatureVersions.isNewer(versionIn(rows), versionIn(later)))
                        .orElse(later));
    }

    private static String versionIn(List<Version> rows) {
        return FeatureVersions.among(
                        rows.stream().map(row -> RawDocument.of(row.body()).decode()))
                .orElse("0");
    }

    private boolean isLoggedUpTo(Base later) {
        return later.time().isAfter(time) && view.isLogWhole(time, later.time());
    }

    private Cursor<Version> changesIn(List<RunRef> runs, Base later) {
        return reader.scan(runs, KeyRange.of(table))
                .filter(change -> change.time().isAfter(time) && !change.time().isAfter(later.time()));
    }

    private Optional<List<Version>> readableRowsIn(Base base) {
        return Salvage.read(() -> rowsIn(base, Set.of())).flatMap(rows -> rows);
    }

    private Optional<List<Version>> rowsIn(Base base, Set<Key> except) {
        GroupAt state = new GroupAt(reader, view.sources(base, base.time()));
        try {
            return state.collection(table)
                    .map(_ -> state.documents(KeyRange.of(table))
                            .filter(row -> !except.contains(row.key()))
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
