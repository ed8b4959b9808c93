package cutline.search;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.diff.DocumentWrites;
import cutline.diff.Succession;
import cutline.diff.Write;
import cutline.past.CollectionAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.search.DocumentDiff.Difference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each id's writes come to. Two tenants can each have a document with one id, so versions with different shard keys
 * are one document only if the log shows a client's update from one key to the other.
 */
final class NetEffects {
    private static final int MOST_WAITING_BYTES = 1 << 20;

    private final List<CollectionAt> ends;
    private final Predicate<ClusterTime> inRestore;
    private final Supplier<List<DocumentWrites>> unreadLog;
    private final Consumer<Difference> out;
    private final List<OneId> waiting = new ArrayList<>();
    private long waitingBytes;

    /**
     * @param ends the collection at either time, for its shard keys
     * @param unreadLog the span's writes, if those given to {@link #addNextId} only stand for its two ends
     */
    NetEffects(
            List<CollectionAt> ends,
            Predicate<ClusterTime> inRestore,
            Supplier<List<DocumentWrites>> unreadLog,
            Consumer<Difference> out) {
        this.ends = ends;
        this.inRestore = inRestore;
        this.unreadLog = unreadLog;
        this.out = out;
    }

    void addNextId(PeekingIterator<Write> writes) {
        OneId id = new OneId(writes.peek().key());
        while (writes.hasNext() && writes.peek().key().equals(id.key)) {
            id.add(writes.next());
        }
        List<Succession<byte[]>> effect = id.effect();
        if (!id.left.isEmpty()
                && !id.came.isEmpty()
                && effect.stream().anyMatch(each -> each.before() == null || each.after() == null)) {
            waiting.add(id);
            waitingBytes += Stream.concat(id.left.stream(), id.came.stream())
                    .mapToLong(document -> document.length)
                    .sum();
        } else {
            report(id, effect);
        }
        if (waitingBytes > MOST_WAITING_BYTES) {
            flush();
        }
    }

    /** Decides the ids under which one document went and another came. */
    void flush() {
        if (!waiting.isEmpty()) {
            unreadLog.get().forEach(this::lookUpWaiting);
        }
        waiting.forEach(id -> report(id, id.effect()));
        waiting.clear();
        waitingBytes = 0;
    }

    private void lookUpWaiting(DocumentWrites log) {
        Map<Key, OneId> byKey = new LinkedHashMap<>();
        waiting.forEach(id -> byKey.put(id.key.in(log.collection().uuid()), id));
        // Each log numbers its documents afresh.
        waiting.forEach(id -> id.lastDeleted = null);
        try (Cursor<Write> writes = log.withReturnedShardKeys(log.read(List.copyOf(byKey.keySet())))) {
            writes.forEachRemaining(
                    write -> Objects.requireNonNull(byKey.get(write.key())).noteShardKeys(write));
        } catch (Failure unreadable) {
            // Both ends can be read without this log, which then shows no update.
        }
    }

    private void report(OneId id, List<Succession<byte[]>> effect) {
        effect.forEach(each -> out.accept(new Difference(id.key, each.before(), each.after())));
    }

    private Object shardKeys(byte[] document) {
        return List.copyOf(Lists.transform(ends, end -> Succession.shardKeyOf(document, end)));
    }

    private static void cancelOrAdd(byte @Nullable [] document, List<byte[]> opposite, List<byte[]> own) {
        if (document != null && !opposite.removeIf(other -> Arrays.equals(document, other))) {
            own.add(document);
        }
    }

    private final class OneId {
        private final Key key;
        private final List<byte[]> left = new ArrayList<>(1);
        private final List<byte[]> came = new ArrayList<>(1);
        /** The first and last state of each unbroken line of updates. */
        private final List<Succession<byte[]>> lines = new ArrayList<>(1);
        /** It has no direction, as a restore may have taken an update back. Null while there is none. */
        private @Nullable MutableGraph<Object> keyUpdates;

        private @Nullable Integer lastDeleted;
        private boolean passedOn;

        OneId(Key key) {
            this.key = key;
        }

        void add(Write write) {
            cancelOrAdd(write.before(), came, left);
            cancelOrAdd(write.after(), left, came);
            noteShardKeys(write);
        }

        void noteShardKeys(Write write) {
            byte[] before = write.before();
            byte[] after = write.after();
            // A restore may take an update back in two steps.
            passedOn |= before == null
                    && lastDeleted != null
                    && lastDeleted != write.document()
                    && !write.byMove()
                    && !inRestore.test(write.time());
            if (before != null) {
                extendLine(before, after);
            }
            if (after == null) {
                lastDeleted = write.document();
            }
            if (before != null && after != null && !shardKeys(before).equals(shardKeys(after))) {
                if (keyUpdates == null) {
                    keyUpdates = GraphBuilder.undirected().build();
                }
                keyUpdates.putEdge(shardKeys(before), shardKeys(after));
            }
        }

        private void extendLine(byte[] before, byte @Nullable [] after) {
            int line = Iterables.indexOf(lines, each -> Arrays.equals(each.after(), before));
            byte[] first = line < 0 ? before : lines.remove(line).before();
            if (after != null) {
                lines.add(new Succession<>(first, after));
            }
        }

        List<Succession<byte[]>> effect() {
            List<byte[]> gone = new ArrayList<>(left);
            List<byte[]> added = new ArrayList<>(came);
            List<Succession<byte[]>> found = new ArrayList<>();
            for (Succession<byte[]> line : lines) {
                int from = Iterables.indexOf(gone, each -> Arrays.equals(each, line.before()));
                int to = Iterables.indexOf(added, each -> Arrays.equals(each, line.after()));
                if (from >= 0 && to >= 0) {
                    found.add(new Succession<>(gone.remove(from), added.remove(to)));
                }
            }
            found.addAll(Succession.of(gone, added, NetEffects.this::shardKeys, this::wasUpdatedInto));
            return found;
        }

        private boolean wasUpdatedInto(byte[] gone, byte[] added) {
            return !passedOn
                    && keyUpdates != null
                    && keyUpdates.nodes().contains(shardKeys(gone))
                    && Graphs.reachableNodes(keyUpdates, shardKeys(gone)).contains(shardKeys(added));
        }
    }
}
