package cutline.image;

import cutline.base.Failure;
import cutline.fold.CatalogEntry;
import java.util.UUID;

/** A collection to copy, as the image's catalog has it. Only its database and UUID are sure to be current. */
record Source(UUID uuid, String db, String name, boolean capped, boolean clustered, boolean collated) {
    static Source of(CatalogEntry entry) {
        boolean collated = entry.options().containsKey("collation");
        return new Source(entry.uuid(), entry.db(), entry.name(), entry.isCapped(), isClustered(entry), collated);
    }

    /** Throws {@link Failure} for a collection that a restore could not bring back. */
    static void requireRestorable(CatalogEntry entry) {
        if (entry.options().containsKey("encryptedFields")) {
            throw refusal(entry, "it uses Queryable Encryption");
        }
        if (!isClustered(entry)
                && entry.indexes().stream().map(CatalogEntry::indexName).noneMatch(CatalogEntry.ID_INDEX::equals)) {
            throw refusal(entry, "it has no _id index");
        }
    }

    private static boolean isClustered(CatalogEntry entry) {
        return entry.options().containsKey("clusteredIndex");
    }

    private static Failure refusal(CatalogEntry entry, String reason) {
        return new Failure("cannot back up " + entry.namespace() + ": " + reason
                + ". Move it to another cluster or drop it, then back up again");
    }
}
