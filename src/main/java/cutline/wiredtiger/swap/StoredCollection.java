package cutline.wiredtiger.swap;

import java.util.List;
import java.util.UUID;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * A collection as a member's catalog has it.
 *
 * @param options without the UUID, as {@code listCollections} gives them
 */
public record StoredCollection(UUID uuid, BsonDocument options, List<StoredIndex> indexes) {
    /** From a catalog entry's {@code md}, which {@code $listCatalog} also gives. */
    public static StoredCollection of(BsonDocument md) {
        BsonDocument options = new BsonDocument();
        options.putAll(md.getDocument("options"));
        options.remove("uuid");
        return new StoredCollection(
                md.getDocument("options").getBinary("uuid").asUuid(),
                options,
                md.getArray("indexes", new BsonArray()).stream()
                        .map(BsonValue::asDocument)
                        .map(StoredIndex::of)
                        .toList());
    }
}
