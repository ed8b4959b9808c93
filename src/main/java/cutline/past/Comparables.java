package cutline.past;

import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;

/** The collections whose stored state must be exactly the server's. */
public final class Comparables {
    private Comparables() {}

    /** Whether a restore brings it back as a collection. */
    public static boolean isRestored(CatalogEntry collection) {
        return !collection.isTemporary()
                && (Namespaces.isUserCollection(collection.db(), collection.name())
                        || (Namespaces.isUserDatabase(collection.db())
                                && collection.name().equals("system.views")));
    }

    /** Users, roles and the routing tables count too, but not the servers' notes on themselves and their work. */
    public static boolean hasExactDocuments(CatalogEntry collection) {
        return isRestored(collection)
                || (!Namespaces.isUserDatabase(collection.db())
                        && !collection.name().startsWith("system.version")
                        && !collection.name().startsWith("system.sharding"));
    }
}
