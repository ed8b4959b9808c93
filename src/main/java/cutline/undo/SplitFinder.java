package cutline.undo;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import cutline.base.Budget;
import cutline.base.Records;
import cutline.bson.RawDocument;
import cutline.oplog.LoggedTransaction;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Sorter;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.undo.write.DocumentResult;
import cutline.undo.write.Fate;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * Finds the transactions that an undo takes back in some documents and not in others. Holding them together instead does
 * not work, as they chain through their documents. It joins the log's transactions with the documents' results by
 * sorting both on disk. Threads may add to it at once.
 */
final class SplitFinder implements AutoCloseable {
    private static final long SORT_BYTES = Budget.shareOfProcess(32);
    private static final int IDS_LISTED = 10;

    /** By document. The time and ordinal name a transaction that wrote it, and the body is a {@link Shape}. */
    private final Sorter members = new Sorter(SORT_BYTES);

    /** By document. The time is that of its first write taken back, the ordinal that of its last. The body is its fate and id. */
    private final Sorter results = new Sorter(SORT_BYTES);

    private boolean anyMember;

    private final Map<UUID, KeyRange> ranges;

    public record Shape(int documents, List<String> collections, boolean shared) {}

    /**
     * A transaction that is taken back in some of this finder's documents.
     *
     * @param shared whether it also wrote to the undo's collections outside this finder's ranges
     */
    public record Touched(long id, boolean shared, SplitTransaction found) {
        boolean isSplit() {
            return found.undone() < found.documents() && !found.ids().isEmpty();
        }

        Touched plus(Touched other) {
            List<BsonDocument> ids = Stream.concat(found.ids().stream(), other.found.ids().stream())
                    .limit(IDS_LISTED)
                    .toList();
            return new Touched(
                    id,
                    shared,
                    new SplitTransaction(
                            found.time(),
                            found.documents(),
                            found.undone() + other.found.undone(),
                            ids,
                            found.collections()));
        }
    }

    /** Reads and closes {@code logged}. It will be given the results in {@code ranges}, which are by collection. */
    SplitFinder(
            Cursor<LoggedTransaction> logged,
            Set<UUID> undone,
            Map<UUID, KeyRange> ranges,
            Function<UUID, String> names) {
        this.ranges = ranges;
        try (logged) {
            logged.forEachRemaining(transaction -> index(transaction, undone, names));
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private void index(LoggedTransaction transaction, Set<UUID> undone, Function<UUID, String> names) {
        List<Key> keys = transaction.keys().stream().distinct().toList();
        List<Key> own = keys.stream().filter(this::mayHold).toList();
        // An undo's batches were never meant as wholes.
        if (keys.size() < 2 || own.isEmpty() || transaction.operation() != null) {
            return;
        }
        List<String> collections = keys.stream()
                .map(Key::collection)
                .distinct()
                .map(names)
                .sorted()
                .toList();
        boolean shared = keys.stream().anyMatch(key -> undone.contains(key.collection()) && !mayHold(key));
        byte[] shape = Records.toBytes(new Shape(keys.size(), collections, shared));
        own.forEach(key -> members.add(new Version(key, transaction.time(), transaction.id(), Kind.INSERT, shape)));
        anyMember = true;
    }

    /** The log's records of transactions hold only the start of a long key. */
    private boolean mayHold(Key key) {
        KeyRange range = ranges.get(key.collection());
        return range != null && new KeyRange(range.from().floor(), range.to()).contains(key);
    }

    void add(DocumentResult result) {
        Fate fate = result.fate();
        if (anyMember && (fate.isUndone() || fate == Fate.UNCHANGED || fate == Fate.PARTLY_KEPT)) {
            byte[] body = Bytes.concat(new byte[] {fate.code()}, result.id());
            synchronized (results) {
                results.add(new Version(
                        result.key().floor(),
                        result.writes().from(),
                        result.writes().to().value(),
                        Kind.INSERT,
                        body));
            }
        }
    }

    /** Oldest first. */
    void visit(Consumer<SplitTransaction> visitor) {
        visitTouched(touched -> {
            if (touched.isSplit()) {
                visitor.accept(touched.found());
            }
        });
    }

    /** Oldest first. */
    void visitTouched(Consumer<Touched> visitor) {
        try (Sorter byTransaction = new Sorter(SORT_BYTES)) {
            join(byTransaction);
            try (Cursor<Version> sorted = byTransaction.sorted()) {
                PeekingIterator<Version> parts = Iterators.peekingIterator(sorted);
                while (parts.hasNext()) {
                    visitOne(parts, visitor);
                }
            }
        }
    }

    /** Each body is a shape, a fate and an id. */
    private void join(Sorter byTransaction) {
        try (Cursor<Version> sortedMembers = members.sorted();
                Cursor<Version> sortedResults = results.sorted()) {
            PeekingIterator<Version> documents = Iterators.peekingIterator(sortedResults);
            for (long number = 0; sortedMembers.hasNext(); number++) {
                Version member = sortedMembers.next();
                while (documents.hasNext() && documents.peek().key().compareTo(member.key()) < 0) {
                    documents.next();
                }
                if (documents.hasNext() && takesBack(documents.peek(), member)) {
                    byte[] name =
                            Bytes.concat(Longs.toByteArray(member.time().value()), Longs.toByteArray(member.ordinal()));
                    byte[] body = Bytes.concat(member.body(), documents.peek().body());
                    byTransaction.add(new Version(Key.of(Key.CATALOG, name), member.time(), number, Kind.INSERT, body));
                }
            }
        }
    }

    private static boolean takesBack(Version result, Version member) {
        return result.key().equals(member.key())
                && !member.time().isBefore(result.time())
                && Long.compareUnsigned(member.time().value(), result.ordinal()) <= 0;
    }

    private static void visitOne(PeekingIterator<Version> parts, Consumer<Touched> visitor) {
        Version first = parts.peek();
        RawDocument shapeBytes = RawDocument.of(first.body());
        Shape shape = Records.fromBytes(shapeBytes.copy(), Shape.class);
        int undone = 0;
        List<BsonDocument> changed = new ArrayList<>();
        while (parts.hasNext() && parts.peek().key().equals(first.key())) {
            byte[] body = parts.next().body();
            Fate fate = Fate.of(body[shapeBytes.length()]);
            undone += fate == Fate.PARTLY_KEPT ? 0 : 1;
            if (fate != Fate.UNCHANGED && changed.size() < IDS_LISTED) {
                changed.add(new RawDocument(body, shapeBytes.length() + 1).decode());
            }
        }
        byte[] name = first.key().bytes();
        long id = ByteBuffer.wrap(name).getLong(name.length - Long.BYTES);
        visitor.accept(new Touched(
                id,
                shape.shared(),
                new SplitTransaction(first.time(), shape.documents(), undone, changed, shape.collections())));
    }

    @Override
    public void close() {
        members.close();
        results.close();
    }
}
