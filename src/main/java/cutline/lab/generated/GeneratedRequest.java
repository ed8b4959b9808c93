package cutline.lab.generated;

import cutline.filebuild.CollectionRequest;
import cutline.fold.CatalogEntry;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;

/** Asks for a {@link GeneratedStore}'s collection. */
public final class GeneratedRequest {
    private static final List<String> FIELDS = List.of("status", "depot", "customer", "bookedAt", "tracking", "route");

    private GeneratedRequest() {}

    /** Beyond its own three, the indexes are on pairs of fields. */
    public static CollectionRequest shipments(int indexCount) {
        return of(GeneratedStore.COLLECTION, indexCount);
    }

    /** The same for a copy of that collection. */
    public static CollectionRequest of(CatalogEntry entry, int indexCount) {
        List<BsonDocument> indexes = new ArrayList<>(entry.indexes());
        for (int step = 1; step < FIELDS.size(); step++) {
            for (int first = 0; first < FIELDS.size(); first++) {
                indexes.add(BsonDocument.parse("{v: 2, key: {%s: 1, %s: 1}, name: 'pair%d'}"
                        .formatted(FIELDS.get(first), FIELDS.get((first + step) % FIELDS.size()), indexes.size())));
            }
        }
        return new CollectionRequest(
                entry.namespace(),
                new CollectionRequest.Source(entry.db(), entry.name(), List.of(GeneratedStore.GROUP.shard())),
                List.of(),
                entry.options(),
                indexes.subList(0, indexCount),
                null,
                null);
    }
}
