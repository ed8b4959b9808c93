package cutline.image;

import cutline.base.Failure;
import cutline.fold.CatalogEntry;
import java.util.UUID;
import org.bson.BsonDocument;

/** A collection to copy, as the image's catalog has it. Only its database and UUID are sure to be current. */
record Source(UUID uuid, String db, String name, boolean capped, boolean clustered, boolean collated) {
    /** Throws {@link Failure} for a collection that a restore could not bring back. */
    static Source of(CatalogEntry entry) {
        BsonDocument options = entry.options();
        boolean clustered = options.containsKey("clusteredIndex");
        if (options.containsKey("encryptedFields")) {
            throw refusal(entry, "it uses Queryable Encryption");
        }
        if (!clustered
                && entry.indexes().stream().map(CatalogEntry::indexName).noneMatch(CatalogEntry.ID_INDEX::equals)) {
            throw refusal(entry, "it has no _id index");
        }
        return new Source(
                entry.uuid(), entry.db(), entry.name(), entry.isCapped(), clustered, options.containsKey("collation"));
    }

    private static Failure refusal(CatalogEntry entry, String reason) {
        return new Failure("cannot back up " + entry.namespace() + ": " + reason
                + ". Move it to another cluster or drop it, then back up again");
    }
}
