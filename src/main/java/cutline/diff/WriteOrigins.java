package cutline.diff;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import cutline.base.ClusterTime;
import cutline.oplog.LoggedTransaction;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Version;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Says who made a write, by its key and time. The time alone proves nothing, as shards share times. Threads may share it. */
final class WriteOrigins {
    /** From then on it is quicker to read all of the span's transactions once. */
    private static final int SINGLE_LOOKUPS = 32;

    private static final int TIMES_KEPT = 64;

    private final ClusterLog log;
    private final LoggedTransactions transactions;
    private final AtomicLong lookups = new AtomicLong();
    private final Supplier<long[]> allCrossings;
    private final Cache<ClusterTime, Set<Key>> ownKeys =
            CacheBuilder.newBuilder().maximumSize(TIMES_KEPT).build();

    WriteOrigins(ClusterLog log) {
        this.log = log;
        this.transactions = new LoggedTransactions(log);
        this.allCrossings =
                Suppliers.memoize(() -> crossings(log.span().from(), log.span().to()));
    }

    /** Whether one transaction of a client wrote {@code key} on two shards, as an update of its shard key does. */
    boolean isCarriedAcross(Key key, ClusterTime time) {
        if (!time.isAfter(log.notedAfter())) {
            // The oldest logs have no record of transactions.
            return !isInRestore(time);
        }
        long[] known =
                lookups.incrementAndGet() > SINGLE_LOOKUPS ? allCrossings.get() : crossings(time.previous(), time);
        return Arrays.binarySearch(known, fingerprint(key.floor(), time)) >= 0;
    }

    /** Whether an undo wrote it, or a restore may have. */
    boolean isByCutline(Key key, ClusterTime time) {
        return isInRestore(time)
                || ownKeys.asMap().computeIfAbsent(time, this::ownKeysAt).contains(key.floor());
    }

    boolean isInRestore(ClusterTime time) {
        return log.endOfRestoreAt(time).isPresent();
    }

    private Set<Key> ownKeysAt(ClusterTime time) {
        Set<Key> keys = new HashSet<>();
        try (Cursor<List<Version>> logged = transactions.parts(time.previous(), time)) {
            logged.map(LoggedTransaction::of)
                    .filter(transaction -> transaction.operation() != null)
                    .forEachRemaining(transaction -> keys.addAll(transaction.keys()));
        }
        return keys;
    }

    /** Sorted fingerprints, as a bad job may have changed millions of shard keys. */
    private long[] crossings(ClusterTime after, ClusterTime through) {
        LongStream.Builder found = LongStream.builder();
        try (Cursor<List<Version>> logged = transactions.parts(after, through)) {
            logged.filter(parts ->
                            parts.size() > 1 && LoggedTransaction.of(parts).operation() == null)
                    .forEachRemaining(parts -> {
                        Set<Key> seen = new HashSet<>();
                        for (Version part : parts) {
                            for (Key key : LoggedTransaction.of(List.of(part)).keys()) {
                                if (!seen.add(key)) {
                                    found.add(fingerprint(key, part.time()));
                                }
                            }
                        }
                    });
        }
        return found.build().sorted().toArray();
    }

    private static long fingerprint(Key key, ClusterTime time) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(time.value())
                .putBytes(key.bytes())
                .hash()
                .asLong();
    }
}
