package cutline.undo;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.diff.ClusterLog;
import cutline.diff.CollectionHistory;
import cutline.diff.DocumentWrites;
import cutline.diff.GroupLog;
import cutline.diff.Write;
import cutline.oplog.ExcludedNames;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.restore.plan.NameChoice;
import cutline.restore.plan.NamePatterns;
import cutline.restore.plan.Scope;
import cutline.run.Cursor;
import cutline.run.RunReader;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The collections that an undo's patterns stand for: those of either end of its span. */
public record MatchedCollections(List<String> names, List<String> excluded) {
    /** Each is in the undo's row, which every holder reads again and again. */
    private static final int MOST = 2000;

    /**
     * One that no undo can write to is passed over if the span has no write to it, and refused otherwise.
     *
     * @param takesBuckets whether the undo's options suit a time series
     */
    public static MatchedCollections of(
            Archive archive, Span span, NamePatterns chosen, NamePatterns except, boolean takesBuckets) {
        NameChoice choice = new NameChoice(chosen, except);
        ArchiveView view = new Scope(chosen.all(), null, List.of(), choice)
                .narrow(UndoContext.remembering(archive).view());
        RunReader reader = new RunReader(view.store());
        ExcludedNames exclusions = archive.exclusions().read();
        Set<String> present = new TreeSet<>();
        Set<String> known = new HashSet<>();
        Set<String> unfit = new HashSet<>();

        for (ClusterTime time : List.of(span.from(), span.to())) {
            ClusterAt cluster = ClusterAt.of(view, time, reader);
            cluster.names().forEach(name -> known.add(name.visible().toString()));
            for (CollectionAt collection : Iterables.concat(
                    cluster.excluded(),
                    cluster.collections((db, name) ->
                            choice.chooses(new Name(db, name).visible().toString())))) {
                Name name = new Name(collection.db(), collection.name());
                if (name.ordinary() && !name.holdsEncryptionState()) {
                    present.add(name.visible().toString());
                }
                if (collection.isCapped()
                        || (collection.isTimeSeries()
                                && !(takesBuckets && Buckets.of(collection).isPresent()))) {
                    unfit.add(name.visible().toString());
                }
            }
        }
        Stream.concat(chosen.unmatchedIn(present), except.unmatchedIn(known))
                .findFirst()
                .ifPresent(typed -> {
                    throw new Refused("'" + typed + "' matches no collection of that span");
                });
        Map<Boolean, List<String>> isExcluded = present.stream()
                .filter(choice::chooses)
                .collect(Collectors.partitioningBy(
                        name -> exclusions.contains(name) && !chosen.names().contains(name)));
        List<String> matched = isExcluded.getOrDefault(false, List.of());
        List<String> impossible = matched.stream()
                .filter(name -> unfit.contains(name) && isWritten(view, reader, Name.parse(name), span))
                .toList();
        if (!impossible.isEmpty()) {
            throw new Refused(
                    "no undo can write to a capped collection, and a time series needs a metaField and no --bad, --field or"
                            + " --counter; add "
                            + String.join(" ", Lists.transform(impossible, name -> "--except " + name))
                            + ", and use 'cutline restore --only' there");
        }
        ClusterLog later = ClusterLog.of(view, reader, new Span(span.to(), Reading.newest(view)));
        for (String name : replacedIn(later, matched)) {
            if (isWritten(view, reader, Name.parse(name), span)) {
                throw new Refused(
                        "%s has been dropped, renamed or replaced since the span wrote it; add --except %s, and use 'cutline restore --only' there"
                                .formatted(name, name));
            }
            unfit.add(name);
        }
        List<String> names =
                matched.stream().filter(name -> !unfit.contains(name)).toList();
        if (names.isEmpty() || names.size() > MOST) {
            throw new Refused("that leaves " + Units.count(names.size(), "collection")
                    + " to undo, and one undo takes from 1 to " + MOST);
        }
        return new MatchedCollections(names, isExcluded.getOrDefault(true, List.of()));
    }

    /** Those of {@code names} that were dropped, renamed or replaced. */
    static List<String> replacedIn(ClusterLog later, List<String> names) {
        Set<String> changed = Parallel.flatMap(later.groups().size(), later.groups(), GroupLog::catalogChanges)
                .flatMap(GroupLog.CatalogChange::sides)
                .map(entry -> new Name(entry.db(), entry.name()).visible().toString())
                .collect(Collectors.toSet());
        return names.stream()
                .filter(name -> names.size() == 1 || changed.contains(name))
                .map(Name::parse)
                .filter(name -> !new CollectionHistory(later, name.db(), name.collection()).isOfOneCollection())
                .map(Name::toString)
                .toList();
    }

    private static boolean isWritten(ArchiveView view, RunReader reader, Name name, Span span) {
        DocumentWrites writes = CollectionHistory.read(view, reader, name.db(), name.collection(), span)
                .sinceCreation()
                .requireOneCollection();
        try (Cursor<Write> all = writes.read(writes.range())) {
            return all.hasNext();
        }
    }
}
