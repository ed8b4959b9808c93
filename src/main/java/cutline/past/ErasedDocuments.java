package cutline.past;

import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.run.Key;
import cutline.store.ObjectStore;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BinaryOperator;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * The documents of one collection that {@code cutline forget} has recorded as erased. A restore reads
 * {@link ClusterAt#leavingOut} them. Whatever shows documents to a person asks here, so as to say how many it left out. Threads may share it.
 */
public final class ErasedDocuments {
    private final NavigableMap<byte[], Erased> bySortKey = new TreeMap<>(Arrays::compareUnsigned);

    /** A document with that id after {@code through} is another one. */
    private record Erased(BsonDocument id, ClusterTime through) {}

    private ErasedDocuments() {}

    /** For a reader of one collection at the times from {@code from} through {@code to}. It lists the store once. */
    public static ErasedDocuments of(ObjectStore store, CollectionAt collection, ClusterTime from, ClusterTime to) {
        return among(new Archive(store).erasures().from(from), collection.namespace(), collection.uuid(), from, to);
    }

    /** For a reader of several collections, which has read the list itself. */
    public static ErasedDocuments among(
            List<Erasure> erasures, String namespace, UUID collection, ClusterTime from, ClusterTime to) {
        ErasedDocuments erased = new ErasedDocuments();
        erasures.stream()
                .filter(erasure -> erasure.overlaps(from, to) && erasure.concerns(namespace, collection))
                .forEach(erasure -> erased.add(erasure.ids(), erasure.through()));
        return erased;
    }

    /** @param ids each as {@code {_id: value}} */
    public static ErasedDocuments of(List<BsonDocument> ids) {
        ErasedDocuments erased = new ErasedDocuments();
        erased.add(ids, ClusterTime.MAX);
        return erased;
    }

    private void add(List<BsonDocument> ids, ClusterTime through) {
        ids.forEach(id -> bySortKey.merge(
                SortKey.ofId(RawDocument.of(id)),
                new Erased(id, through),
                BinaryOperator.maxBy(Comparator.comparing(Erased::through))));
    }

    /** What to tell the person, when {@code count} is not 0. */
    public static String leftOut(long count) {
        return "Left out: " + Units.count(count, "document") + " that 'cutline forget' recorded as erased.";
    }

    public boolean isEmpty() {
        return bySortKey.isEmpty();
    }

    /** Each as {@code {_id: value}}, in key order. */
    public List<BsonDocument> ids() {
        return bySortKey.values().stream().map(Erased::id).toList();
    }

    public boolean contains(Key key) {
        return !isEmpty() && bySortKey.containsKey(key.id());
    }

    /** For a reader of a span: whether the document that had this key at {@code time} is an erased one. */
    public boolean contains(Key key, ClusterTime time) {
        Erased erased = isEmpty() ? null : bySortKey.get(key.id());
        return erased != null && !time.isAfter(erased.through());
    }

    public boolean contains(RawDocument document) {
        return !isEmpty() && bySortKey.containsKey(SortKey.ofId(document));
    }

    public boolean containsId(BsonValue id) {
        return bySortKey.containsKey(SortKey.of(id));
    }
}
