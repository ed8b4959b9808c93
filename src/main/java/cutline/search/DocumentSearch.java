package cutline.search;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.diff.ClusterLog;
import cutline.diff.CollectionHistory;
import cutline.diff.CollectionHistory.Generation;
import cutline.diff.DocumentWrites;
import cutline.diff.Succession;
import cutline.diff.Write;
import cutline.fold.Folded;
import cutline.mongo.FilterJudge;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.RunReader;
import cutline.run.Version;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Finds the documents of one name that matched a filter, at one time or at any time in a span. */
public final class DocumentSearch implements AutoCloseable {
    private final ArchiveView view;
    private final RunReader reader;
    private final Name name;
    private final Where where;
    private final Scans scans;
    private final Results results = new Results();
    private final Set<Key> erased = ConcurrentHashMap.newKeySet();
    private final AtomicLong found = new AtomicLong();

    /** Each collection that had the name, at the last time at which it did. */
    private final NavigableMap<ClusterTime, CollectionAt> collections = new TreeMap<>();

    /** A document as it was at {@code time}, the last at which it matched. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Match(ClusterTime time, byte[] document) {}

    /** Ends a scan that has found enough. */
    private static final class Enough extends RuntimeException {}

    public DocumentSearch(ArchiveView view, Name name, Where where, Scans scans) {
        this.view = view;
        this.reader = new RunReader(view.store());
        this.name = name;
        this.where = where;
        this.scans = scans;
    }

    /** It may stop once it has {@code limit}. False if there was no such collection. */
    public boolean searchAt(ClusterTime time, Predicate<String> shards, long limit) {
        try {
            return search(ClusterAt.of(view, time, reader).withErased(), shards, limit);
        } catch (Enough enough) {
            return true;
        }
    }

    /** Adds those that stopped matching in {@code span}, or went with their collection. False if there never was one. */
    public boolean searchBefore(Span span) {
        ClusterLog log = CollectionHistory.trustedLog(view, reader, name.toString(), span);
        CollectionHistory history = new CollectionHistory(log, name.db(), name.collection());
        for (Generation generation : history.generations()) {
            if (generation.span().to().isBefore(span.to())) {
                search(log.at(generation.span().to()), _ -> true, Long.MAX_VALUE);
            }
            history.writes(generation).ifPresent(this::search);
        }
        return history.generations().stream().anyMatch(generation -> generation.uuid() != null);
    }

    /** How many versions have matched so far. One time has one of each document. */
    public long found() {
        return found.get();
    }

    /** How many matches {@code cutline forget} has recorded as erased. They are left out. */
    public long erased() {
        return erased.stream().map(key -> ByteBuffer.wrap(key.id())).distinct().count();
    }

    /** In order of {@code _id}. It can be called once. */
    public Cursor<Match> matches() {
        Cursor<Version> sorted = results.sorted();
        PeekingIterator<Version> versions = Iterators.peekingIterator(sorted);
        Deque<Version> latest = new ArrayDeque<>();
        return Cursor.until(
                () -> {
                    while (latest.isEmpty() && versions.hasNext()) {
                        takeLatest(versions, latest);
                    }
                    Version match = latest.poll();
                    return match == null ? null : new Match(match.time(), match.body());
                },
                sorted::close);
    }

    @Override
    public void close() {
        results.close();
    }

    /** The last match of each document with the next id, through every collection that has had the name. */
    private void takeLatest(PeekingIterator<Version> versions, Deque<Version> latest) {
        Key key = versions.peek().key();
        BooleanSupplier hasMore =
                () -> versions.hasNext() && versions.peek().key().equals(key);
        List<Version> documents = new ArrayList<>();
        while (hasMore.getAsBoolean()) {
            Map.Entry<ClusterTime, CollectionAt> ending =
                    requireNonNull(collections.ceilingEntry(versions.peek().time()));
            Function<Version, Object> shardKey = version -> Succession.shardKeyOf(version.body(), ending.getValue());
            Map<Object, Version> byShardKey = new LinkedHashMap<>();
            Map<Object, Object> firstKeys = new HashMap<>();
            Set<Object> held = new HashSet<>();
            while (hasMore.getAsBoolean() && !versions.peek().time().isAfter(ending.getKey())) {
                Version version = versions.next();
                Object current = shardKey.apply(version);
                Object first = firstKeys.getOrDefault(current, current);
                if (Results.isFound(version)) {
                    held.add(first);
                    byShardKey.put(current, version);
                } else {
                    firstKeys.remove(current);
                    firstKeys.put(shardKey.apply(versions.next()), first);
                }
            }
            // Each shard key continues one earlier document. With any other, a load may have brought another tenant's.
            documents.removeIf(earlier -> held.remove(shardKey.apply(earlier)));
            documents.addAll(byShardKey.values());
        }
        latest.addAll(documents);
    }

    private boolean search(ClusterAt cluster, Predicate<String> shards, long limit) {
        Optional<CollectionAt> existing = cluster.collection(name.db(), name.collection());
        existing.ifPresent(collection -> {
            collections.put(cluster.time(), collection);
            FilterJudge judge = where.judgeFor(collection);
            ErasedDocuments gone = cluster.erasedFrom(collection);
            List<Part> parts = where.parts(collection).stream()
                    .filter(part -> shards.test(part.shard()))
                    .toList();
            Supplier<ClusterAt> afresh =
                    () -> ClusterAt.of(new Archive(view.store()).viewWithDirtySpans(), cluster.time())
                            .withErased();
            scans.documents(cluster, afresh, collection, parts, where, (_, documents) -> {
                JudgedBatch<Folded> batch = new JudgedBatch<>(judge, (document, matches, _) -> {
                    if (matches) {
                        add(document.key(), cluster.time(), document.bytes(), gone);
                    }
                    if (found.get() >= limit) {
                        throw new Enough();
                    }
                });
                documents.forEachRemaining(document -> batch.add(document, document.bytes(), null));
                batch.flush();
            });
        });
        return existing.isPresent();
    }

    private void search(DocumentWrites writes) {
        FilterJudge judge = where.judgeFor(writes.collection());
        ErasedDocuments gone = ErasedDocuments.of(
                view.store(),
                writes.collection(),
                writes.span().from(),
                writes.span().to());
        CollectionAt ending =
                requireNonNull(collections.ceilingEntry(writes.span().to())).getValue();
        scans.writes(writes, where, _ -> true, piece -> {
            LastMatches last = new LastMatches(
                    write -> add(write.key(), write.time().previous(), requireNonNull(write.before()), gone));
            JudgedBatch<Write> batch = new JudgedBatch<>(judge, (write, matched, matches) -> {
                last.accept(write, matched, matches);
                if (changesShardKey(write, ending)) {
                    results.addChangeOfShardKey(
                            write.key(), write.time(), requireNonNull(write.before()), requireNonNull(write.after()));
                }
            });
            piece.forEachRemaining(write -> batch.add(write, write.before(), write.after()));
            batch.flush();
            last.flush();
        });
    }

    private static boolean changesShardKey(Write write, CollectionAt collection) {
        byte[] before = write.before();
        byte[] after = write.after();
        return before != null
                && after != null
                && !Succession.shardKeyOf(before, collection).equals(Succession.shardKeyOf(after, collection));
    }

    private void add(Key key, ClusterTime time, byte[] document, ErasedDocuments gone) {
        if (gone.contains(key, time)) {
            erased.add(key);
        } else {
            found.accumulateAndGet(results.add(key, time, document), Math::max);
        }
    }
}
