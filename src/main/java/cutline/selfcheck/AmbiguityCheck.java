package cutline.selfcheck;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Sources;
import cutline.archive.Unexamined;
import cutline.archive.Withdrawal;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.bson.Irregularity;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.fold.Unfoldable;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import cutline.store.MissingObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Folds the documents whose updates the log left {@link Unexamined}. Where one cannot be folded, it withdraws that
 * collection from that update on, which has the group copied again. It needs only the store, and opens no run unless one
 * {@linkplain RunRef#mayHoldIrregularity may hold} a document on which an update can be ambiguous.
 */
public final class AmbiguityCheck {
    private static final int KEY_BYTES_IN_A_LOOKUP = 1 << 20;

    /** Each costs a lookup. With more, the first of all the updates is taken for the first that was ambiguous. */
    private static final int MOST_DATED = 32;

    private final Archive archive;
    private final GroupView view;
    private final RunReader reader;
    private final Sources sources;
    private final GroupAt state;
    private final Clock clock;

    /** The log must lead from {@code base} to {@code time}. */
    public AmbiguityCheck(Archive archive, GroupView view, Base base, ClusterTime time, Clock clock) {
        this.archive = archive;
        this.view = view;
        this.reader = new RunReader(archive.store());
        this.sources = view.sources(base, time);
        this.state = new GroupAt(reader, sources);
        this.clock = clock;
    }

    /** Returns a line about each finding that was not known. */
    public List<String> ofUpdatesAfter(ClusterTime after) {
        List<String> news = new ArrayList<>();
        try {
            for (Unexamined updates : view.log().unexaminedAfter(after.max(sources.from()), sources.time())) {
                RangeSet<Key> irregular = mayBeIrregular(updates);
                for (CatalogEntry collection : collectionsOf(updates)) {
                    List<Unfoldable> found = unfoldable(collection, updates, irregular);
                    if (!found.isEmpty()) {
                        withdraw(collection, updates, found, news);
                    }
                }
            }
        } catch (Damaged damaged) {
            news.addAll(followUp(damaged.key(), damaged));
        } catch (MissingObject missing) {
            news.addAll(followUp(missing.key(), missing));
        }
        return news;
    }

    /** A fill from another store cannot be read here. Its collection is withheld until it has a base of its own. */
    private List<CatalogEntry> collectionsOf(Unexamined updates) {
        Set<UUID> inAnotherStore = state.filledFromOtherStores();
        return state.catalog().stream()
                .filter(each -> updates.collection() == null || each.uuid().equals(updates.collection()))
                .filter(each -> !each.isExcluded() && !inAnotherStore.contains(each.uuid()))
                .toList();
    }

    private RangeSet<Key> mayBeIrregular(Unexamined updates) {
        RangeSet<Key> keys = TreeRangeSet.create();
        sources.runs()
                .filter(RunRef::mayHoldIrregularity)
                .in(updates.collection() == null ? KeyRange.ALL : KeyRange.of(updates.collection()))
                .forEach(run -> keys.add(Range.closed(run.firstKey(), run.lastKey())));
        // The runs of a fill's source have other keys.
        Set<UUID> filled =
                state.fills().stream().map(logged -> logged.fill().collection()).collect(Collectors.toSet());
        for (CatalogEntry collection : collectionsOf(updates)) {
            KeyRange range = KeyRange.of(collection.uuid());
            if (filled.contains(collection.uuid())
                    && Iterables.any(state.runsFor(range), RunRef::mayHoldIrregularity)) {
                keys.add(keysIn(range));
            }
        }
        return keys;
    }

    private static Range<Key> keysIn(KeyRange range) {
        return range.to() == null ? Range.atLeast(range.from()) : Range.closedOpen(range.from(), range.to());
    }

    private List<Unfoldable> unfoldable(CatalogEntry collection, Unexamined updates, RangeSet<Key> irregular) {
        KeyRange range = KeyRange.of(collection.uuid());
        if (!irregular.intersects(keysIn(range))) {
            return List.of();
        }
        List<RunRef> runs =
                view.logRuns(updates.from().previous(), updates.through()).in(range);
        List<Unfoldable> found = new ArrayList<>();
        if (!runs.isEmpty()) {
            LargeDocuments.runInTurnIf(state.hasLargeDocuments(range), () -> {}, () -> {
                try (Cursor<Version> diffs = reader.scan(runs, range)
                        .filter(version -> irregular.contains(version.key()) && isAmong(version, updates))) {
                    while (diffs.hasNext() && found.size() < MOST_DATED) {
                        fold(nextKeys(diffs), found);
                    }
                }
            });
        }
        return found;
    }

    private void fold(List<Key> sortedKeys, List<Unfoldable> found) {
        try (Cursor<Folded> documents = state.lookup(sortedKeys)) {
            documents.forEachRemaining(_ -> {});
        } catch (Unfoldable document) {
            found.add(document);
            List<Key> rest = sortedKeys.stream()
                    .filter(key -> key.compareTo(document.key()) > 0)
                    .toList();
            if (!rest.isEmpty() && found.size() < MOST_DATED) {
                fold(rest, found);
            }
        }
    }

    /** Why the collection called {@code name} is withdrawn. */
    static String reasonFor(Group group, String name, List<Unfoldable> found) {
        return found.stream().allMatch(each -> each.ambiguousUpdate().isPresent())
                ? "in " + group.name() + ", " + name + Withdrawal.OF_AMBIGUOUS_UPDATES
                : "in %s, what is stored of %s cannot be folded".formatted(group.name(), name);
    }

    private static boolean isAmong(Version version, Unexamined updates) {
        return version.kind() == Version.Kind.DIFF
                && !version.time().isBefore(updates.from())
                && !version.time().isAfter(updates.through())
                && Irregularity.canMakeAmbiguous(
                        RawDocument.of(version.body()), version.ordinal() == Version.REPLAYABLE);
    }

    private static List<Key> nextKeys(Cursor<Version> sorted) {
        List<Key> keys = new ArrayList<>();
        for (int bytes = 0; bytes < KEY_BYTES_IN_A_LOOKUP && sorted.hasNext(); ) {
            Key key = sorted.next().key();
            if (keys.isEmpty() || !keys.getLast().equals(key)) {
                keys.add(key);
                bytes += key.bytes().length;
            }
        }
        return keys;
    }

    private void withdraw(CatalogEntry collection, Unexamined updates, List<Unfoldable> found, List<String> news) {
        String reason = reasonFor(view.group(), collection.namespace(), found);
        ClusterTime first = found.stream()
                .map(each -> each.ambiguousUpdate().orElse(updates.from()))
                .reduce(found.size() < MOST_DATED ? updates.through() : updates.from(), ClusterTime::min);
        BadHistory bad = new BadHistory(view.group().id(), BadHistory.Kind.WRONG, first.previous(), updates.through());
        if (archive.withdrawals().report(bad, ClusterCheck.scopeOf(collection), reason, clock.now())) {
            news.add(reason);
        }
    }

    /** Damage has the group copied again too. */
    private List<String> followUp(String object, Failure failure) {
        List<String> found = Charge.of(archive, view.group(), clock).followUp(object);
        if (found.isEmpty()) {
            throw failure;
        }
        return found;
    }
}
