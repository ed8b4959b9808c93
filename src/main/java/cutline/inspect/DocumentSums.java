package cutline.inspect;

import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.fold.Folded;
import cutline.mongo.Endpoint;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.InsertionOrder;
import cutline.past.PendingEvictions;
import cutline.run.Cursor;
import cutline.run.Key;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;

/** One collection's documents, summed up byte for byte as the store gives them and as a router shows them now. */
public record DocumentSums(Fingerprint stored, Fingerprint live) {
    /** Each is a scan on the primaries. */
    private static final int RANGES_AT_ONCE = 4;

    /** In order. Each has about {@code pieceBytes} of any one shard, unless that would make more than about {@code most}. */
    public static List<IdRange> ranges(ClusterAt past, CollectionAt collection, long pieceBytes, int most) {
        return collection.isCapped() ? List.of(IdRange.ALL) : IdRange.cut(past, collection, pieceBytes, most);
    }

    /** The live collection must have the stored one's collation, as ids are read by ranges. */
    public static DocumentSums of(ClusterAt past, CollectionAt collection, Endpoint router, long pieceBytes) {
        return of(past, collection, router, ranges(past, collection, pieceBytes, Integer.MAX_VALUE));
    }

    public static DocumentSums of(ClusterAt past, CollectionAt collection, Endpoint router, List<IdRange> ranges) {
        return Parallel.map(
                        past.hasLargeDocuments(collection.parts()) ? 1 : RANGES_AT_ONCE,
                        ranges,
                        range -> new DocumentSums(
                                fold(past, collection, collection.parts(), range), read(router, collection, range)))
                .stream()
                .reduce(DocumentSums::plus)
                .orElseThrow();
    }

    /** With those of other ranges. */
    public DocumentSums plus(DocumentSums other) {
        return new DocumentSums(stored.plus(other.stored), live.plus(other.live));
    }

    /** As a restore gives them, so without what a capped collection was about to evict. */
    public static Fingerprint fold(
            ClusterAt past, CollectionAt collection, List<CollectionAt.Part> parts, IdRange range) {
        boolean ordered = collection.keepsInsertionOrder();
        Fingerprint sum = Fingerprint.NOTHING;
        for (CollectionAt.Part part : parts) {
            Set<Key> evicted = PendingEvictions.of(past, collection, part);
            Cursor<Folded> kept = past.documents(collection, part, range.keysIn(part.uuid()))
                    .filter(document -> !evicted.contains(document.key()));
            try (Cursor<Folded> documents = ordered ? InsertionOrder.of(kept) : kept) {
                sum = sum.plus(Fingerprint.of(
                        visitor -> documents.forEachRemaining(document -> visitor.accept(document.bytes())), ordered));
            }
        }
        return sum;
    }

    public static Fingerprint read(Endpoint router, CollectionAt collection, IdRange range) {
        BsonDocument find = range.limit(Fields.of("find", collection.name()));
        return Endpoint.retrying(() -> Fingerprint.of(
                visitor -> router.scan(collection.db(), find, visitor), collection.keepsInsertionOrder()));
    }
}
