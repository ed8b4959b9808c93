package cutline.past;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.past.CollectionAt.Part;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonInt64;

/**
 * A server commits an insert into a capped collection together with the evictions that it causes, but gives each a time of its
 * own. At a time in between, the fold holds more than the cap allows, and no client ever saw that. But a collection can really
 * be over its cap: the cap was lowered, a document grew, or a crash left the server's count short. So a document is left out
 * only if the log goes on to delete it before the next insert.
 */
public final class PendingEvictions {
    /** Compaction hides what came after an insert, but evictions follow theirs at once. */
    private static final long WITHIN_SECONDS = 2;

    private final GroupAt state;
    private final UUID collection;
    private final boolean keepsOrder;
    private final long mostDocuments;
    private final long mostBytes;
    private long documents;
    private long bytes;

    private PendingEvictions(GroupAt state, UUID collection, BsonDocument options) {
        this.state = state;
        this.collection = collection;
        this.keepsOrder = InsertionOrder.isKeptBy(options);
        this.mostDocuments = limit(options, "max");
        this.mostBytes = limit(options, "size");
    }

    /** The documents of {@code part} that an insert had pushed out by then, though their deletes come later. */
    public static Set<Key> of(ClusterAt past, CollectionAt collection, Part part) {
        return collection.isCapped()
                ? new PendingEvictions(past.group(part), part.uuid(), collection.options())
                        .find(past.groupAMomentLater(part.shard()))
                : Set.of();
    }

    /** The same from one group's state. */
    public static Set<Key> of(GroupAt state, CatalogEntry capped, GroupAt momentLater) {
        return new PendingEvictions(state, capped.uuid(), capped.options()).find(Optional.of(momentLater));
    }

    /** The same, each as {@code {_id: value}}. */
    public static List<BsonDocument> idsOf(ClusterAt past, CollectionAt collection, Part part) {
        List<Key> keys = of(past, collection, part).stream().sorted().toList();
        return keys.isEmpty()
                ? List.of()
                : past.lookup(collection, part, keys)
                        .map(document -> RawDocument.of(document.bytes()).decodeFor(List.of("_id")))
                        .toList();
    }

    /** It asks the log first, which at most times spares it a reading of the whole collection. */
    private Set<Key> find(Optional<GroupAt> momentLater) {
        Set<Key> deleted = momentLater
                .map(later -> later.deletedFirstAfter(collection, state.time()))
                .orElse(Set.of());
        if (deleted.isEmpty()) {
            return deleted;
        }
        Folded newest = null;
        try (Cursor<Folded> all = state.documents(KeyRange.of(collection))) {
            while (all.hasNext()) {
                Folded document = all.next();
                documents++;
                bytes += document.bytes().length;
                if (newest == null || document.position().compareTo(newest.position()) > 0) {
                    newest = document;
                }
            }
        }
        if (newest == null || !isOverCap() || !isLastChange(newest)) {
            return Set.of();
        }

        // Any more, and a client was deleting.
        return oldestOverCap(newest).containsAll(deleted) ? deleted : Set.of();
    }

    private Set<Key> oldestOverCap(Folded newest) {
        Set<Key> evicted = new HashSet<>();
        Cursor<Folded> stored = state.documents(KeyRange.of(collection));
        try (Cursor<Folded> oldestFirst = keepsOrder ? InsertionOrder.of(stored) : stored) {
            // The server stops at the document that it has just inserted.
            for (Folded next = oldestFirst.next();
                    isOverCap() && !next.key().equals(newest.key());
                    next = oldestFirst.next()) {
                evicted.add(next.key());
                documents--;
                bytes -= next.bytes().length;
            }
        }
        return evicted;
    }

    private boolean isOverCap() {
        return documents > mostDocuments || bytes > mostBytes;
    }

    private boolean isLastChange(Folded inserted) {
        ClusterTime time = inserted.position().time();
        return inserted.position().isLogged()
                && state.time().seconds() - time.seconds() <= WITHIN_SECONDS
                && !state.isEditedAfter(collection, time);
    }

    private static long limit(BsonDocument options, String name) {
        long limit = options.getNumber(name, new BsonInt64(0)).longValue();
        return limit > 0 ? limit : Long.MAX_VALUE;
    }
}
