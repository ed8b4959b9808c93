package cutline.selfcheck;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Fill;
import cutline.archive.GroupView;
import cutline.archive.Sources;
import cutline.archive.Span;
import cutline.archive.Unexamined;
import cutline.base.ClusterTime;
import cutline.bson.Irregularity;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Fold;
import cutline.fold.Unfoldable;
import cutline.past.GroupAt;
import cutline.past.IrregularKeys;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Folds the documents of one note of {@link Unexamined} updates, on one base. It needs only the store, and opens no run of
 * documents unless one {@linkplain RunRef#mayHoldIrregularity may hold} a document on which an update can be ambiguous.
 */
final class AmbiguitySearch {
    private static final int KEY_BYTES_IN_A_LOOKUP = 1 << 20;
    /** Each may cost a lookup. With more, all of the note's updates are taken for ambiguous. */
    private static final int MOST_DATED = 32;

    private final GroupView view;
    private final Base base;
    private final Unexamined updates;
    private final RunReader reader;
    private final Sources sources;
    private final IrregularKeys irregular;

    /**
     * @param underEachName one collection, as it was at the first of those updates and at the end of the search
     * @param updates from the first that was ambiguous to the last
     */
    record Finding(List<CatalogEntry> underEachName, List<Unfoldable> documents, Span updates) {}

    private record Update(ClusterTime time, long ordinal) {
        boolean isAfter(Version version) {
            return time.isAfter(version.time()) || (time.equals(version.time()) && ordinal > version.ordinal());
        }
    }

    /** The log must lead from {@code base} through {@code updates}. */
    AmbiguitySearch(Archive archive, GroupView view, Base base, Unexamined updates) {
        this.view = view;
        this.base = base;
        this.updates = updates;
        this.reader = new RunReader(archive.store());
        this.sources = view.sources(base, updates.through().max(base.time()));
        this.irregular = new IrregularKeys(
                sources, updates.collection() == null ? KeyRange.ALL : KeyRange.of(updates.collection()));
    }

    List<Finding> run() {
        Stream<Finding> inDropped = dropsWorthALook().stream()
                .flatMap(drop -> search(at(drop.time().previous()), drop.key().catalogued()::equals));
        return Stream.concat(search(new GroupAt(reader, sources), this::isNoted), inDropped)
                .toList();
    }

    private Stream<Finding> search(GroupAt state, Predicate<UUID> wanted) {
        // A fill from another store cannot be read here. Its collection is withheld until it has a base of its own.
        Set<UUID> inAnotherStore = state.filledFromOtherStores();
        Set<UUID> filled =
                state.fills().stream().map(logged -> logged.fill().collection()).collect(Collectors.toSet());
        List<CatalogEntry> collections = state.catalog().stream()
                .filter(each -> wanted.test(each.uuid()) && !each.isExcluded() && !inAnotherStore.contains(each.uuid()))
                .toList();
        collections.stream()
                .map(CatalogEntry::uuid)
                .filter(filled::contains)
                .forEach(uuid -> irregular.addSourcesOf(uuid, state));
        return collections.stream()
                .filter(each -> irregular.reachInto(each.uuid()))
                .flatMap(each -> findingIn(state, each).stream());
    }

    /** Each costs a reading of the catalog, and scratch collections are dropped all the time. */
    private List<Version> dropsWorthALook() {
        KeyRange catalog = KeyRange.of(Key.CATALOG);
        Set<UUID> filled = new HashSet<>();
        List<Version> drops = new ArrayList<>();
        try (Cursor<Version> changes =
                reader.scan(view.logRuns(base.from(), sources.time()).in(catalog), catalog)) {
            changes.forEachRemaining(change -> {
                UUID collection = change.key().catalogued();
                Fill.Logged.of(change).ifPresent(_ -> filled.add(collection));
                if (change.kind() == Version.Kind.DELETE
                        && change.time().isAfter(updates.from().max(base.time()))
                        && !change.time().isAfter(sources.time())
                        && isNoted(collection)
                        && (filled.contains(collection) || irregular.reachInto(collection))) {
                    drops.add(change);
                }
            });
        }
        return drops;
    }

    private Optional<Finding> findingIn(GroupAt state, CatalogEntry collection) {
        List<Unfoldable> found = unfoldable(state, collection);
        if (found.isEmpty()) {
            return Optional.empty();
        }
        List<ClusterTime> times =
                found.stream().flatMap(each -> each.ambiguousUpdate().stream()).toList();
        Span span = found.size() < MOST_DATED && times.size() == found.size()
                ? new Span(Collections.min(times), Collections.max(times))
                : new Span(updates.from(), updates.through());
        List<CatalogEntry> names = Stream.concat(
                        at(span.from()).collection(collection.uuid()).stream(), Stream.of(collection))
                .toList();
        return Optional.of(new Finding(names, found, span));
    }

    private List<Unfoldable> unfoldable(GroupAt state, CatalogEntry collection) {
        KeyRange range = KeyRange.of(collection.uuid());
        List<RunRef> runs =
                view.logRuns(updates.from().previous(), updates.through()).in(range);
        SortedMap<Key, Unfoldable> found = new TreeMap<>();
        if (!runs.isEmpty()) {
            LargeDocuments.runInTurnIf(state.hasLargeDocuments(range), () -> {}, () -> {
                try (Cursor<Version> diffs = reader.scan(runs, range).filter(this::isSuspect)) {
                    while (diffs.hasNext() && found.size() < MOST_DATED) {
                        fold(state, nextUpdates(diffs), found);
                    }
                }
            });
        }
        return List.copyOf(found.values());
    }

    /** The fold gives no state while a document is in doubt, and fails only if no replacement or delete ends that. */
    private void fold(GroupAt state, NavigableMap<Key, Deque<Update>> suspects, SortedMap<Key, Unfoldable> found) {
        try (Cursor<Fold.State> states = state.states(List.copyOf(suspects.keySet()))) {
            states.forEachRemaining(known -> {
                Version cause = known.cause();
                Deque<Update> open = Objects.requireNonNull(suspects.get(cause.key()));
                while (!open.isEmpty() && !open.getFirst().isAfter(cause)) {
                    ClusterTime updated = open.removeFirst().time();
                    if (cause.time().isAfter(updated.max(base.time()))) {
                        found.computeIfAbsent(
                                cause.key(), key -> new Fold(base.from(), updated).ambiguous(key, updated));
                    }
                }
            });
        } catch (Unfoldable document) {
            found.putIfAbsent(document.key(), document);
            NavigableMap<Key, Deque<Update>> rest = suspects.tailMap(document.key(), false);
            if (!rest.isEmpty() && found.size() < MOST_DATED) {
                fold(state, rest, found);
            }
        }
    }

    private boolean isSuspect(Version version) {
        return version.kind() == Version.Kind.DIFF
                && irregular.contains(version.key())
                && !version.time().isBefore(updates.from())
                && !version.time().isAfter(updates.through())
                && Irregularity.canMakeAmbiguous(
                        RawDocument.of(version.body()), version.ordinal() == Version.REPLAYABLE);
    }

    private static NavigableMap<Key, Deque<Update>> nextUpdates(Cursor<Version> sorted) {
        NavigableMap<Key, Deque<Update>> some = new TreeMap<>();
        for (int bytes = 0; bytes < KEY_BYTES_IN_A_LOOKUP && sorted.hasNext(); ) {
            Version diff = sorted.next();
            some.computeIfAbsent(diff.key(), _ -> new ArrayDeque<>(1)).add(new Update(diff.time(), diff.ordinal()));
            bytes += diff.key().bytes().length;
        }
        return some;
    }

    private boolean isNoted(UUID collection) {
        return updates.collection() == null || collection.equals(updates.collection());
    }

    private GroupAt at(ClusterTime time) {
        return new GroupAt(reader, view.sources(base, time.max(base.time())));
    }
}
