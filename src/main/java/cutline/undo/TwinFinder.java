package cutline.undo;

import com.google.common.collect.Iterators;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import cutline.archive.ArchiveView;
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
import cutline.diff.ShardTime;
import cutline.diff.Write;
import cutline.past.Name;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.RunReader;
import cutline.run.Sorter;
import cutline.run.Version;
import cutline.undo.write.Conflict;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.bson.BsonDocument;

/**
 * Finds the documents that an undo reinserted just after a client had given their id to another shard. No transaction
 * can lock an id on all shards, so that shows only afterwards, in the log.
 */
final class TwinFinder {
    private static final long SORT_BYTES = Budget.shareOfProcess(32);
    private static final int KEYS_AT_ONCE = 10_000;
    private static final byte[] NO_BODY = {};

    private final UndoState undo;
    private final ClusterLog log;
    private final DocumentWrites writes;
    private final SortedMap<Key, Conflict> found = new TreeMap<>();

    /** For the documents to look up next, where and when the undo wrote them. */
    private final SetMultimap<Key, ShardTime> suspects =
            MultimapBuilder.treeKeys().hashSetValues().build();

    private TwinFinder(UndoState undo, Name name, ClusterLog log) {
        this.undo = undo;
        this.log = log;
        this.writes = NewShards.requireLogged(new CollectionHistory(log, name.db(), name.collection())
                .writesOfFirst()
                .orElseThrow());
    }

    /** {@code view} must reach {@code endedAt}, which is after the undo's last write. */
    static SortedMap<Key, Conflict> find(UndoState undo, ArchiveView view, ClusterTime endedAt) {
        Span span = new Span(Objects.requireNonNull(undo.scope()).horizon(), endedAt);
        ClusterLog log = ClusterLog.of(view.about(undo.request().namespaces()), new RunReader(view.store()), span);
        SortedMap<Key, Conflict> all = new ConcurrentSkipListMap<>();
        Parallel.forEach(
                SurveyBasis.COLLECTIONS_AT_ONCE,
                undo.request().namespaces(),
                name -> all.putAll(new TwinFinder(undo, Name.parse(name), log).find()));
        return all;
    }

    private SortedMap<Key, Conflict> find() {
        if (writes.shards().size() < 2) {
            return found;
        }
        EarlierUndos itself = new EarlierUndos(List.of(undo), log.span());
        try (Cursor<Version> logged = loggedTimes();
                UndoWrites own = itself.writes(
                        writes.range(),
                        _ -> new LoggedTransactions(log).readByShard().map(writes::withOwnKeys))) {
            join(Iterators.peekingIterator(logged), own);
        }
        checkSuspects();
        return found;
    }

    /** Every shard's versions, by key and time, without their bodies. */
    private Cursor<Version> loggedTimes() {
        try (Sorter sorter = new Sorter(SORT_BYTES)) {
            writes.visitLogged(version -> {
                synchronized (sorter) {
                    sorter.add(new Version(version.key(), version.time(), version.ordinal(), version.kind(), NO_BODY));
                }
            });
            return sorter.sorted();
        }
    }

    private void join(PeekingIterator<Version> logged, UndoWrites own) {
        while (logged.hasNext()) {
            Key key = logged.peek().key();
            for (long earlier = 0; logged.hasNext() && logged.peek().key().equals(key); earlier++) {
                Version version = logged.next();
                if (earlier > 0 && version.kind() == Version.Kind.INSERT) {
                    suspects.putAll(
                            key,
                            Sets.filter(own.to(key).keySet(), at -> at.time().equals(version.time())));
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
        try (Cursor<Write> all = writes.read(List.copyOf(suspects.keySet()))) {
            all.filter(write -> write.twin() && suspects.containsEntry(write.key(), write.shardTime()))
                    .forEachRemaining(this::note);
        }
        suspects.clear();
    }

    private void note(Write own) {
        if (own.before() == null && own.after() != null) {
            BsonDocument id = RawDocument.of(Ids.only(own.after())).decode();
            found.put(own.key(), new Conflict(id, List.of(), Conflict.REINSERTED_BESIDE_TWIN));
        }
    }
}
