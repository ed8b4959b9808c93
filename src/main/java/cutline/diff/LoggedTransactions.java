package cutline.diff;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import cutline.archive.Span;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.oplog.LoggedTransaction;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.Sorter;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The transactions that took effect in a span, each put together from every group's part. */
public final class LoggedTransactions {
    private static final long PIECE_BYTES = 16 << 20;
    private static final int GROUPS_AT_ONCE = 8;

    private final ClusterLog log;

    /** What one shard wrote in a transaction. {@code logged} has its keys alone, and the operation that any shard names. */
    public record OnShard(String shard, LoggedTransaction logged) {
        public ShardTime shardTime() {
            return new ShardTime(shard, logged.time());
        }
    }

    public LoggedTransactions(ClusterLog log) {
        this.log = log;
    }

    /** The start of the span, if an older release logged some of it. There {@link #read} may miss transactions, or parts. */
    public Optional<Span> unrecorded() {
        ClusterTime noted = log.notedAfter();
        return noted.isAfter(log.span().from())
                ? Optional.of(new Span(log.span().from().next(), noted))
                : Optional.empty();
    }

    /** Oldest first. Only one is in memory at a time. */
    public Cursor<LoggedTransaction> read() {
        return parts(log.span().from(), log.span().to()).map(LoggedTransaction::of);
    }

    /** The same, with each transaction once for each of its shards. */
    public Cursor<OnShard> readByShard() {
        Cursor<List<OnShard>> all = byShard(log.span().from(), log.span().to());
        return Cursor.of(Iterators.concat(all.map(List::iterator)), all::close);
    }

    /** For some of the span, a list for each transaction. */
    Cursor<List<OnShard>> byShard(ClusterTime after, ClusterTime through) {
        return parts(after, through).map(this::byShard);
    }

    private List<OnShard> byShard(List<Version> parts) {
        Map<String, LoggedTransaction> own = parts.stream()
                .collect(Collectors.groupingBy(
                        part -> log.groups()
                                .get(OwnerReplay.holderOf(part))
                                .group()
                                .shard(),
                        Collectors.collectingAndThen(Collectors.toList(), LoggedTransaction::of)));
        String operation = own.values().stream()
                .flatMap(each -> Stream.ofNullable(each.operation()))
                .findAny()
                .orElse(null);
        List<OnShard> found = new ArrayList<>();
        own.forEach((shard, each) ->
                found.add(new OnShard(shard, new LoggedTransaction(each.time(), each.id(), operation, each.keys()))));
        return found;
    }

    /** A group logs a large transaction in several parts. */
    private Cursor<List<Version>> parts(ClusterTime after, ClusterTime through) {
        KeyRange range = LoggedTransaction.range(after, through);
        List<RunRef> runs = Parallel.flatMap(ClusterLog.GROUPS_AT_ONCE, log.groups(), group -> group.runs(range))
                .toList();
        return Cursor.concat(range.cutAt(log.reader().splitPoints(runs, range, PIECE_BYTES)), this::read);
    }

    private Cursor<List<Version>> read(KeyRange piece) {
        try (Sorter sorter = new Sorter(Budget.shareOfProcess(32))) {
            Parallel.forEach(GROUPS_AT_ONCE, log.groups(), group -> {
                // Two groups' parts can be equal, and the sorter would keep one.
                int number = log.groups().indexOf(group);
                try (Cursor<Version> parts = group.versions(piece).map(part -> OwnerReplay.heldBy(part, number))) {
                    parts.forEachRemaining(part -> {
                        synchronized (sorter) {
                            sorter.add(part);
                        }
                    });
                }
            });
            Cursor<Version> sorted = sorter.sorted();
            PeekingIterator<Version> parts = Iterators.peekingIterator(sorted);
            return Cursor.until(() -> parts.hasNext() ? join(parts) : null, sorted::close);
        }
    }

    private static List<Version> join(PeekingIterator<Version> parts) {
        List<Version> same = new ArrayList<>(List.of(parts.next()));
        while (parts.hasNext() && parts.peek().key().equals(same.getFirst().key())) {
            same.add(parts.next());
        }
        return same;
    }
}
