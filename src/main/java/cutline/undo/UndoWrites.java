package cutline.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import cutline.archive.Span;
import cutline.base.Budget;
import cutline.diff.LoggedTransactions.OnShard;
import cutline.diff.ShardTime;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Sorter;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.undo.EarlierUndos.Run;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Which undo made which write, by the log's records of transactions. They are sorted on disk, so ask in key order. */
final class UndoWrites implements AutoCloseable {
    private static final long SORT_BYTES = Budget.shareOfProcess(64);

    private final List<Run> runs;

    /** The body is the shard's name. The ordinal's remainder is the run's place, and its rest keeps two shards' apart. */
    private final Cursor<Version> sorted;

    private final PeekingIterator<Version> next;
    private Map<ShardTime, UndoState> authors = Map.of();
    private @Nullable Key authorsAreOf;

    UndoWrites(List<Run> runs, KeyRange range, Function<Span, Cursor<OnShard>> log) {
        this.runs = runs;
        this.sorted = sort(runs, new KeyRange(range.from().floor(), range.to()), log);
        this.next = Iterators.peekingIterator(sorted);
    }

    private static Cursor<Version> sort(List<Run> runs, KeyRange range, Function<Span, Cursor<OnShard>> log) {
        try (Sorter sorter = new Sorter(SORT_BYTES)) {
            for (int place = 0; place < runs.size(); place++) {
                Run run = runs.get(place);
                try (Cursor<OnShard> own = log.apply(run.span())
                        .filter(part -> run.undo().id().equals(part.logged().operation()))) {
                    for (long ordinal = place; own.hasNext(); ordinal += runs.size()) {
                        add(own.next(), ordinal, range, sorter);
                    }
                }
            }
            return sorter.sorted();
        }
    }

    private static void add(OnShard part, long ordinal, KeyRange range, Sorter sorter) {
        byte[] shard = part.shard().getBytes(UTF_8);
        part.logged().keys().stream()
                .filter(range::contains)
                .forEach(key -> sorter.add(new Version(key, part.logged().time(), ordinal, Kind.INSERT, shard)));
    }

    /** The records hold only the start of a long key. */
    Map<ShardTime, UndoState> to(Key document) {
        Key key = document.floor();
        if (!key.equals(authorsAreOf)) {
            authorsAreOf = key;
            authors = new HashMap<>();
            while (next.hasNext() && next.peek().key().compareTo(key) <= 0) {
                Version write = next.next();
                if (write.key().equals(key)) {
                    authors.put(
                            new ShardTime(new String(write.body(), UTF_8), write.time()),
                            runs.get((int) (write.ordinal() % runs.size())).undo());
                }
            }
        }
        return authors;
    }

    @Override
    public void close() {
        sorted.close();
    }
}
