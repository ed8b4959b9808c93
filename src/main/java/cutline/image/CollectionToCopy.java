package cutline.image;

import cutline.fold.CatalogEntry;
import java.util.UUID;

/** A collection to copy, as the image's catalog has it. Only its database and UUID are sure to be current. */
record CollectionToCopy(UUID uuid, String db, String name, boolean capped, boolean clustered, boolean collated) {
    static CollectionToCopy of(CatalogEntry entry) {
        boolean collated = entry.options().containsKey("collation");
        return new CollectionToCopy(
                entry.uuid(), entry.db(), entry.name(), entry.isCapped(), isClustered(entry), collated);
    }

    private static boolean isClustered(CatalogEntry entry) {
        return entry.options().containsKey("clusteredIndex");
    }
}
