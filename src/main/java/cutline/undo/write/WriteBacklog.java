package cutline.undo.write;

import com.google.common.collect.Comparators;
import com.google.common.collect.Multimaps;
import cutline.base.ClusterTime;
import cutline.fold.PostImage;
import cutline.oplog.ClientWrite;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.undo.merge.Author;
import cutline.undo.write.DamagedDocument.Obstacle;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The writes since the horizon to the documents that an undo has yet to reach. It goes by key, so when memory runs out
 * the highest keys are given up. Writes to documents that the undo has passed over take none, so the next batch always comes first. Thread-safe.
 */
final class WriteBacklog {
    private static final long OVERHEAD_BYTES = 250;

    private final long mostBytes;
    private final NavigableMap<Key, List<Logged>> writes = new TreeMap<>();
    /** The damaged documents before {@link #surveyed}. */
    private final NavigableSet<Key> expected = new TreeSet<>();

    private KeyRange kept;
    private Key surveyed;
    private long bytes;

    private record Logged(String shard, ClientWrite write) {
        Version version() {
            return write.version();
        }

        long bytes() {
            return OVERHEAD_BYTES
                    + version().key().bytes().length
                    + version().body().length
                    + write.documentKey().length;
        }
    }

    WriteBacklog(KeyRange range, long mostBytes) {
        this.kept = range;
        this.surveyed = range.from();
        this.mostBytes = mostBytes;
    }

    /** Each shard's writes must come in order. */
    synchronized void add(String shard, ClientWrite write) {
        Version version = write.version();
        if (!keeps(version.key())) {
            return;
        }
        Logged logged = new Logged(shard, write);
        writes.computeIfAbsent(version.key(), _ -> new ArrayList<>(1)).add(logged);
        bytes += logged.bytes();
        while (bytes > mostBytes) {
            kept = new KeyRange(kept.from(), writes.lastKey());
            remove(writes.tailMap(writes.lastKey()));
        }
    }

    /** Names the next damaged document, in key order. Those since the last one will not be asked about. */
    synchronized void expect(Key damaged) {
        remove(writes.subMap(surveyed, damaged));
        expected.add(damaged);
        surveyed = damaged.next();
    }

    synchronized void forgetBefore(Key next) {
        expected.headSet(next).clear();
        kept = new KeyRange(Comparators.max(kept.from(), next), kept.to());
        remove(writes.headMap(next));
    }

    /** The last time at which a shard gained or lost the document, if one did. */
    Optional<ClusterTime> lastInsertOrDelete(Key key) {
        return of(key).stream()
                .map(Logged::version)
                .filter(version -> version.kind() == Kind.INSERT || version.kind() == Kind.DELETE)
                .map(Version::time)
                .reduce(ClusterTime::max);
    }

    /** The same document after the writes so far, or {@code stored} itself if there are none. */
    DamagedDocument update(DamagedDocument stored, Routes routes) {
        List<Logged> later = stored.obstacle() == null ? of(stored.key()) : List.of();
        if (later.isEmpty()) {
            return stored;
        }
        DamagedDocument document = stored.with(stored.reversal().copy());
        for (Collection<Logged> together :
                Multimaps.index(later, each -> each.version().time()).asMap().values()) {
            if (!note(together, document, routes)) {
                return stored.stoppedBy(Obstacle.SHARED_ID);
            }
        }
        return document;
    }

    /**
     * Takes the writes of one time, and passes over those to other documents. False if another has been inserted beside
     * it, or if it is unclear whose a write is.
     */
    private static boolean note(Collection<Logged> together, DamagedDocument document, Routes routes) {
        byte[] state = document.reversal().latest();
        byte[] lastSeen = document.placedBy();
        Logged delete = null;
        boolean clear = true;
        for (Logged each : inOrderOfEffect(together)) {
            if (each.version().kind() == Kind.INSERT) {
                clear = state == null;
                if (!routes.haveSameShardKey(lastSeen, each.version().body()) && !isChangeOfShard(delete, each)) {
                    // Another document has taken the id, and none of its fields may be written.
                    document.reversal().keepWhole();
                }
            } else {
                Optional<Boolean> own = state == null
                        ? Optional.of(false)
                        : routes.isWriteTo(state, each.shard(), each.write().documentKey());
                if (own.equals(Optional.of(false))) {
                    continue;
                }
                clear = own.isPresent();
            }
            if (!clear) {
                break;
            }
            try {
                state = PostImage.of(state, each.version());
            } catch (IllegalArgumentException | IndexOutOfBoundsException diffOfAnotherDocument) {
                return false;
            }
            delete = state == null ? each : null;
            lastSeen = state == null ? lastSeen : state;
        }
        document.reversal().noteWrite(state, Author.CLIENT);
        return clear;
    }

    /** Shard by shard, with one that gains a document after one that loses it. */
    private static List<Logged> inOrderOfEffect(Collection<Logged> together) {
        return Multimaps.asMap(Multimaps.index(together, Logged::shard)).values().stream()
                .sorted(Comparator.comparing(own -> own.getFirst().version().kind() == Kind.INSERT))
                .flatMap(List::stream)
                .toList();
    }

    /** Two plain writes may have one time by chance. */
    private static boolean isChangeOfShard(@Nullable Logged delete, Logged insert) {
        return delete != null
                && !delete.shard().equals(insert.shard())
                && delete.write().inLongTransaction()
                && insert.write().inLongTransaction();
    }

    /** Oldest first. */
    private synchronized List<Logged> of(Key key) {
        if (!keeps(key)) {
            throw new LiveHistory.Lost("clients have written more since the store was read than fits in memory");
        }
        return writes.getOrDefault(key, List.of()).stream()
                .sorted(Comparator.comparing(each -> each.version().time()))
                .toList();
    }

    private boolean keeps(Key key) {
        return kept.contains(key) && (key.compareTo(surveyed) >= 0 || expected.contains(key));
    }

    private void remove(Map<Key, List<Logged>> some) {
        bytes -= some.values().stream()
                .flatMap(List::stream)
                .mapToLong(Logged::bytes)
                .sum();
        some.clear();
    }
}
