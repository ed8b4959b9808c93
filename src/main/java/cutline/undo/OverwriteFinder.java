package cutline.undo;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import cutline.archive.ArchiveView;
import cutline.archive.GroupView;
import cutline.archive.Span;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.diff.ClusterLog;
import cutline.diff.CollectionHistory;
import cutline.diff.DocumentWrites;
import cutline.diff.LoggedTransactions;
import cutline.diff.Write;
import cutline.past.Name;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Sorter;
import cutline.run.Version;
import cutline.undo.merge.Reversal;
import cutline.undo.write.Conflict;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Finds what an undo overwrote that a client had changed, and changed back, after the horizon. The live document cannot
 * show that, but the log does afterwards. Only documents that were written twice before the undo's write are looked up.
 */
final class OverwriteFinder {
    private static final long SORT_BYTES = Budget.shareOfProcess(32);
    private static final int GROUPS_AT_ONCE = 4;
    private static final int KEYS_AT_ONCE = 10_000;
    private static final byte[] NO_BODY = {};

    private final UndoState undo;
    private final RunReader reader;
    private final List<GroupView> groups;
    private final ClusterLog log;
    private final DocumentWrites writes;
    private final SortedMap<Key, Conflict> found = new TreeMap<>();

    /** For the documents to look up next, when the undo wrote them. */
    private final SetMultimap<Key, ClusterTime> suspects = TreeMultimap.create();

    private OverwriteFinder(UndoState undo, ArchiveView view, Span span) {
        Name name = undo.request().name();
        this.undo = undo;
        this.reader = new RunReader(view.store());
        this.log = ClusterLog.of(view, reader, span);
        this.groups = view.asLogged().groupsAt(span.from());
        CollectionHistory history = new CollectionHistory(log, name.db(), name.collection());
        this.writes = history.writes(history.generations().getFirst()).orElseThrow();
    }

    /** {@code view} must reach {@code endedAt}, which is after the undo's last write. */
    static SortedMap<Key, Conflict> find(UndoState undo, ArchiveView view, ClusterTime endedAt) {
        Span span = new Span(Objects.requireNonNull(undo.scope()).horizon(), endedAt);
        return new OverwriteFinder(undo, view.about(List.of(undo.request().namespace())), span).find();
    }

    private SortedMap<Key, Conflict> find() {
        EarlierUndos itself =
                new EarlierUndos(List.of(undo), writes.collection().uuid(), log.span());
        try (Cursor<Version> logged = loggedTimes();
                Cursor<Version> own = itself.writes(writes.range(), _ -> new LoggedTransactions(log).read())) {
            join(Iterators.peekingIterator(logged), Iterators.peekingIterator(own));
        }
        checkSuspects();
        return found;
    }

    /** Every group's versions, by key and time, without their bodies. */
    private Cursor<Version> loggedTimes() {
        try (Sorter sorter = new Sorter(SORT_BYTES)) {
            Parallel.forEach(GROUPS_AT_ONCE, groups, group -> addTimes(group, sorter));
            return sorter.sorted();
        }
    }

    private void addTimes(GroupView group, Sorter sorter) {
        Span span = log.span();
        KeyRange range = writes.range();
        try (Cursor<Version> versions =
                reader.scan(group.logRuns(span.from(), span.to()).in(range), range)) {
            versions.filter(version -> version.time().isAfter(span.from())).forEachRemaining(version -> {
                synchronized (sorter) {
                    sorter.add(new Version(version.key(), version.time(), version.ordinal(), version.kind(), NO_BODY));
                }
            });
        }
    }

    /** The log's records of transactions hold only the start of a long key. */
    private void join(PeekingIterator<Version> logged, PeekingIterator<Version> own) {
        Set<ClusterTime> ownTimes = new HashSet<>();
        Key ownTimesAreOf = null;
        while (logged.hasNext()) {
            Key key = logged.peek().key();
            Key floor = key.floor();
            if (!floor.equals(ownTimesAreOf)) {
                ownTimesAreOf = floor;
                ownTimes.clear();
                while (own.hasNext() && own.peek().key().compareTo(floor) <= 0) {
                    Version write = own.next();
                    if (write.key().equals(floor)) {
                        ownTimes.add(write.time());
                    }
                }
            }
            for (long earlier = 0; logged.hasNext() && logged.peek().key().equals(key); earlier++) {
                ClusterTime time = logged.next().time();
                if (earlier >= 2 && ownTimes.contains(time)) {
                    suspects.put(key, time);
                }
            }
            if (suspects.size() >= KEYS_AT_ONCE) {
                checkSuspects();
            }
        }
    }

    private void checkSuspects() {
        if (suspects.isEmpty()) {
            return;
        }
        List<Key> keys = List.copyOf(suspects.keySet());
        // The undo's write says which fields matter, and comes last. Reading twice saves holding a busy document's
        // states.
        try (Cursor<Write> first = writes.read(keys);
                Cursor<Write> second = writes.read(keys)) {
            PeekingIterator<Write> all = Iterators.peekingIterator(second);
            first.filter(write -> suspects.containsEntry(write.key(), write.time()))
                    .forEachRemaining(write -> check(write, all));
        }
        suspects.clear();
    }

    /** Asks what the undo would have kept, had it known of the writes before {@code own}. */
    private void check(Write own, PeekingIterator<Write> all) {
        Reversal reversal =
                new Reversal(own.after(), own.before(), undo.request().selection());
        while (!all.peek().key().equals(own.key()) || all.peek().time().isBefore(own.time())) {
            Write write = all.next();
            if (write.key().equals(own.key())) {
                reversal.noteWrite(write.after(), false);
            }
        }
        List<String> paths = new ArrayList<>(reversal.mergeWith(own.before()).kept());
        paths.removeAll(undo.request().counters());
        if (!paths.isEmpty()) {
            paths.remove("");
            byte[] state = own.before() != null ? own.before() : Objects.requireNonNull(own.after());
            found.put(own.key(), new Conflict(RawDocument.of(Ids.only(state)).decode(), paths, Conflict.OVERWRITTEN));
        }
    }
}
