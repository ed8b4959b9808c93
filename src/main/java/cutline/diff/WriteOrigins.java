package cutline.diff;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import cutline.base.ClusterTime;
import cutline.diff.LoggedTransactions.OnShard;
import cutline.past.CollectionAt;
import cutline.run.Cursor;
import cutline.run.Key;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Says who made a write, by its key, shard and time. Threads may share it. */
final class WriteOrigins {
    /** From then on it is quicker to read all of the span's transactions once. */
    private static final int SINGLE_LOOKUPS = 32;

    private final ClusterLog log;
    private final LoggedTransactions transactions;
    private final Writes crossings = new Writes(WriteOrigins::addCrossings);
    private final Writes ownWrites = new Writes(WriteOrigins::addOwnWrites);

    /** Some of the writes of transactions, as sorted fingerprints: a bad job may have changed millions of shard keys. */
    private final class Writes {
        private final BiConsumer<List<OnShard>, LongStream.Builder> choice;
        private final AtomicLong lookups = new AtomicLong();
        private final Supplier<long[]> all =
                Suppliers.memoize(() -> read(log.span().from(), log.span().to()));

        Writes(BiConsumer<List<OnShard>, LongStream.Builder> choice) {
            this.choice = choice;
        }

        boolean contains(Key key, ShardTime written) {
            ClusterTime time = written.time();
            long[] known = lookups.incrementAndGet() > SINGLE_LOOKUPS ? all.get() : read(time.previous(), time);
            return Arrays.binarySearch(known, fingerprint(key.floor(), written)) >= 0;
        }

        private long[] read(ClusterTime after, ClusterTime through) {
            LongStream.Builder found = LongStream.builder();
            try (Cursor<List<OnShard>> logged = transactions.byShard(after, through)) {
                logged.forEachRemaining(parts -> choice.accept(parts, found));
            }
            return found.build().sorted().toArray();
        }
    }

    WriteOrigins(ClusterLog log) {
        this.log = log;
        this.transactions = new LoggedTransactions(log);
    }

    /** Whether one transaction of a client wrote {@code key} there and on another shard, as an update of its shard key does. */
    boolean isCarriedAcross(CollectionAt collection, Key key, ShardTime written) {
        ClusterTime time = written.time();
        if (!time.isAfter(log.notedAfter())) {
            // The oldest logs have no record of transactions.
            return !isInRestore(collection, time);
        }
        return crossings.contains(key, written);
    }

    /** Whether an undo wrote it, or a restore may have. */
    boolean isByCutline(CollectionAt collection, Key key, ShardTime written) {
        return isInRestore(collection, written.time()) || isInOwnTransaction(key, written);
    }

    /** Whether an undo or a restore of single documents wrote it. */
    boolean isInOwnTransaction(Key key, ShardTime written) {
        return ownWrites.contains(key, written);
    }

    /** Such a restore is an early release's, whose rewind may have replaced a document with one of another shard key. */
    boolean isInUnnotedRestore(CollectionAt collection, ClusterTime time) {
        return !time.isAfter(log.notedAfter()) && isInRestore(collection, time);
    }

    private boolean isInRestore(CollectionAt collection, ClusterTime time) {
        return log.offered().wasRestoring(collection.db(), collection.visibleName(), time);
    }

    private static void addOwnWrites(List<OnShard> parts, LongStream.Builder found) {
        if (parts.getFirst().logged().operation() != null) {
            parts.forEach(part -> part.logged().keys().forEach(key -> found.add(fingerprint(key, part.shardTime()))));
        }
    }

    private static void addCrossings(List<OnShard> parts, LongStream.Builder found) {
        if (parts.size() == 1 || parts.getFirst().logged().operation() != null) {
            return;
        }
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
