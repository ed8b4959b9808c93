package cutline.diff;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import cutline.base.ClusterTime;
import cutline.diff.LoggedTransactions.OnShard;
import cutline.run.Cursor;
import cutline.run.Key;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Says who made a write, by its key, shard and time. Threads may share it. */
final class WriteOrigins {
    /** From then on it is quicker to read all of the span's transactions once. */
    private static final int SINGLE_LOOKUPS = 32;

    private static final int TIMES_KEPT = 64;

    private final ClusterLog log;
    private final LoggedTransactions transactions;
    private final AtomicLong lookups = new AtomicLong();
    private final Supplier<long[]> allCrossings;
    private final Cache<ClusterTime, SetMultimap<String, Key>> ownKeys =
            CacheBuilder.newBuilder().maximumSize(TIMES_KEPT).build();

    WriteOrigins(ClusterLog log) {
        this.log = log;
        this.transactions = new LoggedTransactions(log);
        this.allCrossings =
                Suppliers.memoize(() -> crossings(log.span().from(), log.span().to()));
    }

    /** Whether one transaction of a client wrote {@code key} there and on another shard, as an update of its shard key does. */
    boolean isCarriedAcross(Key key, ShardTime written) {
        ClusterTime time = written.time();
        if (!time.isAfter(log.notedAfter())) {
            // The oldest logs have no record of transactions.
            return !isInRestore(time);
        }
        long[] known =
                lookups.incrementAndGet() > SINGLE_LOOKUPS ? allCrossings.get() : crossings(time.previous(), time);
        return Arrays.binarySearch(known, fingerprint(key.floor(), written)) >= 0;
    }

    /** Whether an undo wrote it, or a restore may have. */
    boolean isByCutline(Key key, ShardTime written) {
        return isInRestore(written.time())
                || ownKeys.asMap()
                        .computeIfAbsent(written.time(), this::ownKeysAt)
                        .containsEntry(written.shard(), key.floor());
    }

    boolean isInRestore(ClusterTime time) {
        return log.endOfRestoreAt(time).isPresent();
    }

    /** By shard. */
    private SetMultimap<String, Key> ownKeysAt(ClusterTime time) {
        SetMultimap<String, Key> keys = HashMultimap.create();
        try (Cursor<List<OnShard>> logged = transactions.byShard(time.previous(), time)) {
            logged.filter(parts -> parts.getFirst().logged().operation() != null)
                    .forEachRemaining(parts -> parts.forEach(
                            part -> keys.putAll(part.shard(), part.logged().keys())));
        }
        return keys;
    }

    /** Sorted fingerprints, as a bad job may have changed millions of shard keys. */
    private long[] crossings(ClusterTime after, ClusterTime through) {
        LongStream.Builder found = LongStream.builder();
        try (Cursor<List<OnShard>> logged = transactions.byShard(after, through)) {
            logged.filter(parts -> parts.size() > 1 && parts.getFirst().logged().operation() == null)
                    .forEachRemaining(parts -> addCrossings(parts, found));
        }
        return found.build().sorted().toArray();
    }

    private static void addCrossings(List<OnShard> parts, LongStream.Builder found) {
        Multiset<Key> shards = HashMultiset.create();
        parts.forEach(part -> shards.addAll(part.logged().keys()));
        for (OnShard part : parts) {
            part.logged().keys().stream()
                    .filter(key -> shards.count(key) > 1)
                    .forEach(key -> found.add(fingerprint(key, part.shardTime())));
        }
    }

    private static long fingerprint(Key key, ShardTime written) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(written.time().value())
                .putUnencodedChars(written.shard())
                .putBytes(key.bytes())
                .hash()
                .asLong();
    }
}
