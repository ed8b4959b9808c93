package cutline.undo.write;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.mongodb.MongoException;
import cutline.base.Budget;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.restore.fence.Hosts;
import cutline.run.Key;
import cutline.run.KeyRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries documents' histories from the horizon, where the store's end, up to the present. A live document cannot show
 * that a value was changed and changed back, or that it is the same document under another shard key. Threads may share it.
 */
public final class LiveHistory implements AutoCloseable {
    private static final long BACKLOG_BYTES = Budget.shareOfProcess(8);

    /** A longer stretch of oplog is read before a transaction begins, so that no client waits for that. */
    private static final Duration FRESH_FOR = Duration.ofMillis(250);

    private final Clock clock;
    private final WriteBacklog backlog;
    private final Map<String, ShardOplog> oplogs;
    private final Map<String, Duration> lastRead = new ConcurrentHashMap<>();

    /** Every shard has been read since the ranges lay like this. */
    private volatile @Nullable Routes allReadUnder;

    /** Some writes can no longer be known. The next holder takes a later horizon, and so has them from the store. */
    static final class Lost extends MongoException {
        Lost(String message) {
            super(message);
        }
    }

    /**
     * Where to read each shard's oplog from.
     *
     * @param horizon the documents that the history is given must come from the store as of this time
     */
    public record Start(Map<String, ClusterTime> oplogs, ClusterTime horizon) {
        /** @param now gives a time after every write so far, in every group */
        public static Start of(Hosts hosts, List<String> sealed, Supplier<ClusterTime> now) {
            List<String> shards = hosts.isSharded() ? sealed : List.of("");
            List<ClusterTime> starts =
                    Parallel.map(Hosts.SIDE_BY_SIDE, shards, shard -> ShardOplog.start(hosts.shard(shard)));
            return new Start(Maps.toMap(shards, shard -> starts.get(shards.indexOf(shard))), now.get());
        }
    }

    /** @param collection its UUID at the horizon. Keys have that of {@code range} */
    public LiveHistory(Hosts hosts, Start start, UUID collection, KeyRange range, Clock clock) {
        this.clock = clock;
        this.backlog = new WriteBacklog(range, BACKLOG_BYTES);
        this.oplogs = ImmutableMap.copyOf(Maps.transformEntries(
                start.oplogs(),
                (shard, from) -> new ShardOplog(
                        hosts.shard(shard),
                        collection,
                        from,
                        start.horizon(),
                        write -> backlog.add(shard, write.in(range.from().collection())))));
    }

    /** Call it for each document that will be asked about, in key order. */
    public void expect(DamagedDocument stored) {
        backlog.expect(stored.key());
    }

    /** No document before {@code next} will be asked about again. */
    public void forgetBefore(Key next) {
        backlog.forgetBefore(next);
    }

    /** As far as the oplogs have been read. */
    DamagedDocument update(DamagedDocument stored, Routes routes) {
        return backlog.update(stored, routes);
    }

    /** Before a transaction on {@code shard}, which is null for the router. */
    void freshen(Routes routes, @Nullable String shard) {
        if (shard == null || !routes.equals(allReadUnder)) {
            readAll(routes);
        } else if (clock.since(lastRead.getOrDefault(shard, Duration.ZERO)).compareTo(FRESH_FOR) > 0) {
            read(shard);
        }
    }

    /**
     * Reads every write so far to {@code stored}, which a transaction has found where {@code routes} say. Call {@link #freshen}
     * before that transaction. False if one of them may be a change of shard that only one side has logged yet.
     */
    boolean catchUp(Routes routes, @Nullable String shard, List<DamagedDocument> stored) {
        if (shard != null) {
            read(shard);
            if (routes.placesById() || stored.stream().noneMatch(this::mayBeElsewhere)) {
                return true;
            }
        }
        readAll(routes);
        ClusterTime settled =
                oplogs.values().stream().map(ShardOplog::settled).reduce(ClusterTime.MAX, ClusterTime::min);
        return routes.placesById()
                || stored.stream()
                        .filter(document -> document.obstacle() == null)
                        .flatMap(document -> backlog.lastInsertOrDelete(document.key()).stream())
                        .noneMatch(settled::isBefore);
    }

    @Override
    public void close() {
        oplogs.values().forEach(ShardOplog::close);
    }

    private boolean mayBeElsewhere(DamagedDocument stored) {
        return stored.obstacle() == null
                && (stored.reversal().latest() == null
                        || backlog.lastInsertOrDelete(stored.key()).isPresent());
    }

    private void readAll(Routes routes) {
        Parallel.forEach(Hosts.SIDE_BY_SIDE, Sets.union(oplogs.keySet(), routes.rangeOwners()), this::read);
        allReadUnder = routes;
    }

    private void read(String shard) {
        ShardOplog oplog = oplogs.get(shard);
        if (oplog == null) {
            throw new Lost("shard " + shard + " has been added meanwhile");
        }
        oplog.catchUp();
        lastRead.put(shard, clock.uptime());
    }
}
