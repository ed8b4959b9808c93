package cutline.search;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.PeekingIterator;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.diff.Candidates;
import cutline.diff.ClusterLog;
import cutline.diff.CollectionHistory;
import cutline.diff.DocumentWrites;
import cutline.diff.Write;
import cutline.filter.FieldPath;
import cutline.fold.Folded;
import cutline.mongo.FilterJudge;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one name that differ between two times. It reads the log between them. Where that has a gap or is in doubt, or
 * the name has passed to another collection, it reads every document at both times.
 */
public final class DocumentDiff implements AutoCloseable {
    private static final long PIECE_BYTES = 32 << 20;
    private static final int PARTS_AT_ONCE = 2;
    private static final byte[] ABSENT = {};

    private final ArchiveView view;
    private final RunReader reader;
    private final Name name;
    private final Where where;
    private final List<FieldPath> fields;
    private final Scans scans;
    private final Results results = new Results();
    private final Multiset<Change> counts = ConcurrentHashMultiset.create();
    private final LongAdder erased = new LongAdder();

    public enum Change {
        INSERTED,
        UPDATED,
        DELETED
    }

    /** A side is null where the document did not exist. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Difference(Key key, byte @Nullable [] before, byte @Nullable [] after) {
        public Change change() {
            return before == null ? Change.INSERTED : after == null ? Change.DELETED : Change.UPDATED;
        }
    }

    /** The collection that had the name at one of the two times. */
    private record End(ClusterAt cluster, CollectionAt collection) {}

    /** With {@code fields}, only documents that exist at both times and differ in one of those. */
    public DocumentDiff(ArchiveView view, Name name, Where where, List<FieldPath> fields, Scans scans) {
        this.view = view;
        this.reader = new RunReader(view.store());
        this.name = name;
        this.where = where;
        this.fields = fields;
        this.scans = scans;
    }

    /** False if there was no such collection at either time. */
    public boolean compare(Span span) {
        if (ClusterLog.storedParts(view, span).equals(List.of(span))) {
            view.groupsAt(span.from());
            view.groupsAt(span.to());
            CollectionHistory history =
                    new CollectionHistory(ClusterLog.of(view, reader, span), name.db(), name.collection());
            if (history.generations().size() == 1
                    && CollectionHistory.obstacle(view, reader, name.toString(), span)
                            .isEmpty()) {
                Optional<DocumentWrites> writes =
                        history.writes(history.generations().getFirst());
                writes.ifPresent(
                        each -> compareByLog(each, history.generations().getFirst()));
                return writes.isPresent();
            }
        }
        List<End> ends = Stream.of(span.from(), span.to())
                .map(time -> ClusterAt.of(view, time, reader).withErased())
                .flatMap(cluster -> cluster.collection(name.db(), name.collection()).stream()
                        .map(collection -> new End(cluster, collection)))
                .toList();
        if (!ends.isEmpty()) {
            compareWhole(ends, span);
        }
        return !ends.isEmpty();
    }

    public int count(Change change) {
        return counts.count(change);
    }

    /** How many of the documents that differ {@code cutline forget} has recorded as erased. They are left out. */
    public long erased() {
        return erased.sum();
    }

    /** In order of {@code _id}. It can be called once. */
    public Cursor<Difference> differences() {
        return results.sorted().map(packed -> {
            ByteBuffer body = ByteBuffer.wrap(packed.body());
            return new Difference(packed.key(), unpack(body), unpack(body));
        });
    }

    @Override
    public void close() {
        results.close();
    }

    private void compareByLog(DocumentWrites writes, CollectionHistory.Generation generation) {
        List<CollectionAt> ends = new ArrayList<>(List.of(writes.collection()));
        if (!generation.layoutChanges().isEmpty()) {
            ClusterAt.of(view, writes.span().to(), reader)
                    .collection(name.db(), name.collection())
                    .ifPresent(ends::add);
        }
        FilterJudge judge = where.judgeFor(writes.collection());
        ErasedDocuments gone = erasedIn(writes.collection(), writes.span());
        scans.writes(
                writes,
                where,
                Candidates.changing(fields),
                piece -> compare(piece, ends, List::of, judge, writes.span(), List.of(gone)));
    }

    /** Each document of the first time is taken as deleted, and each of the second as inserted. */
    private void compareWhole(List<End> ends, Span span) {
        ends.forEach(end -> Where.requireDocuments(end.collection()));
        // The name's first collection has the collation that the person knows it by.
        End first = ends.getFirst();
        FilterJudge judge = where.judgeFor(first.collection());
        List<ErasedDocuments> gone =
                ends.stream().map(end -> erasedIn(end.collection(), span)).toList();
        Optional<List<Key>> keys = where.keys(first.collection());
        KeyRange range = where.range(first.collection());
        long bytes = keys.isPresent()
                ? 0
                : ends.stream().mapToLong(end -> bytesIn(end, range)).sum();
        List<KeyRange> pieces = keys.isPresent() ? List.of(range) : cut(range, ends);
        boolean large = ends.stream()
                .anyMatch(
                        end -> end.cluster().hasLargeDocuments(end.collection().parts()));
        Supplier<List<DocumentWrites>> log = Suppliers.memoize(() -> loggedWrites(span));
        scans.inPieces("comparing all of " + name, pieces, _ -> bytes / pieces.size(), large, piece -> {
            try (Results both = new Results()) {
                for (End end : ends) {
                    Parallel.forEach(PARTS_AT_ONCE, end.collection().parts(), part -> {
                        try (Cursor<Folded> documents = read(end, part, piece, keys)) {
                            documents.forEachRemaining(
                                    each -> both.add(each.key(), end.cluster().time(), each.bytes()));
                        }
                    });
                }
                try (Cursor<Write> writes = both.sorted().map(held -> asWrite(held, span))) {
                    compare(writes, Lists.transform(ends, End::collection), log, judge, span, gone);
                }
            }
        });
    }

    /** The writes to each collection that had the name, as far as the log can be trusted to have them. */
    private List<DocumentWrites> loggedWrites(Span span) {
        List<DocumentWrites> found = new ArrayList<>();
        for (Span part : ClusterLog.storedParts(view, span)) {
            try {
                CollectionHistory history = CollectionHistory.read(view, reader, name.db(), name.collection(), part);
                history.generations().forEach(each -> history.writes(each).ifPresent(found::add));
            } catch (Refused inDoubt) {
                // Such a part shows no update of a shard key.
            }
        }
        return found;
    }

    private static Write asWrite(Version held, Span span) {
        boolean earlier = held.time().equals(span.from());
        return new Write(
                held.key(), held.time(), "", earlier ? held.body() : null, earlier ? null : held.body(), false);
    }

    private static Cursor<Folded> read(End end, Part part, KeyRange piece, Optional<List<Key>> keys) {
        return keys.map(listed -> end.cluster()
                        .lookup(
                                end.collection(),
                                part,
                                listed.stream().map(key -> in(end, key)).toList()))
                .orElseGet(() -> end.cluster().documents(end.collection(), part, in(end, piece)));
    }

    private static long bytesIn(End end, KeyRange range) {
        return end.collection().parts().stream()
                .mapToLong(part -> end.cluster().group(part).estimateBytes(in(end, range)))
                .sum();
    }

    /** At the ids that cut each part of either end into pieces, so that none is large in either. */
    private static List<KeyRange> cut(KeyRange range, List<End> ends) {
        return range.cutAt(ends.stream()
                .flatMap(end -> end.collection().parts().stream()
                        .flatMap(part -> end.cluster().group(part).splitPoints(in(end, range), PIECE_BYTES).stream()))
                .map(point -> in(ends.getFirst(), point))
                .filter(point -> point.compareTo(range.from()) > 0 && range.contains(point))
                .sorted()
                .distinct()
                .toList());
    }

    private static KeyRange in(End end, KeyRange range) {
        return new KeyRange(in(end, range.from()), in(end, requireNonNull(range.to())));
    }

    private static Key in(End end, Key key) {
        return Key.of(end.collection().uuid(), key.id());
    }

    /** An erased side counts as absent, so a later document under its id is an inserted one. */
    private void compare(
            Cursor<Write> sorted,
            List<CollectionAt> ends,
            Supplier<List<DocumentWrites>> unreadLog,
            FilterJudge judge,
            Span span,
            List<ErasedDocuments> gone) {
        JudgedBatch<Difference> batch = new JudgedBatch<>(judge, (difference, matched, matches) -> {
            if (matched || matches) {
                counts.add(difference.change());
                results.add(difference.key(), ClusterTime.MIN, pack(difference));
            }
        });
        JudgedBatch<Difference> leftOut =
                new JudgedBatch<>(judge, (_, matched, matches) -> erased.add(matched || matches ? 1 : 0));
        BiConsumer<Difference, JudgedBatch<Difference>> offer = (difference, to) -> {
            if ((difference.before() != null || difference.after() != null) && isInFields(difference)) {
                to.add(difference, difference.before(), difference.after());
            }
        };
        NetEffects effects = new NetEffects(ends, this::isInRestore, unreadLog, difference -> {
            Key key = difference.key();
            if (isErased(key, span.to(), gone)) {
                offer.accept(difference, leftOut);
            } else if (isErased(key, span.from(), gone)) {
                offer.accept(new Difference(key, difference.before(), null), leftOut);
                offer.accept(new Difference(key, null, difference.after()), batch);
            } else {
                offer.accept(difference, batch);
            }
        });
        PeekingIterator<Write> writes = Iterators.peekingIterator(sorted);
        while (writes.hasNext()) {
            effects.addNextId(writes);
        }
        effects.flush();
        batch.flush();
        leftOut.flush();
    }

    private boolean isInRestore(ClusterTime time) {
        return view.wasRestoring(name.db(), name.collection(), time);
    }

    private static boolean isErased(Key key, ClusterTime time, List<ErasedDocuments> gone) {
        return gone.stream().anyMatch(each -> each.contains(key, time));
    }

    private boolean isInFields(Difference difference) {
        byte[] before = difference.before();
        byte[] after = difference.after();
        return fields.isEmpty()
                || (before != null && after != null && fields.stream().anyMatch(field -> field.differs(before, after)));
    }

    private ErasedDocuments erasedIn(CollectionAt collection, Span span) {
        return ErasedDocuments.of(view.store(), collection, span.from(), span.to());
    }

    private static byte[] pack(Difference difference) {
        byte[] before = requireNonNullElse(difference.before(), ABSENT);
        byte[] after = requireNonNullElse(difference.after(), ABSENT);
        return Bytes.concat(Ints.toByteArray(before.length), before, Ints.toByteArray(after.length), after);
    }

    private static byte @Nullable [] unpack(ByteBuffer body) {
        byte[] document = new byte[body.getInt()];
        body.get(document);
        return document.length == 0 ? null : document;
    }
}
