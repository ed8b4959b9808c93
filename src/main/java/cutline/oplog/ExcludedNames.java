package cutline.oplog;

import java.util.List;

/**
 * What an operator has left out of the backups. The catalog still has those collections, but not their documents. So whoever
 * leaves out a document {@linkplain CatalogEntry#isExcluded marks} its collection, and readers go by that mark alone.
 *
 * @param version counts the changes to a store's list
 * @param names each {@code DB} or {@code DB.COLLECTION}, as applications name it
 */
public record ExcludedNames(long version, List<String> names) {
    public static final ExcludedNames NONE = new ExcludedNames(0, List.of());

    /** A database's views are always kept, as is what a restore stages there. */
    public boolean contains(String namespace) {
        if (names.isEmpty()) {
            return false;
        }
        int dot = namespace.indexOf('.');
        String db = namespace.substring(0, dot);
        String collection = namespace.substring(dot + 1);
        String visible = collection.startsWith(Namespaces.BUCKETS_PREFIX)
                ? db + "." + collection.substring(Namespaces.BUCKETS_PREFIX.length())
                : namespace;
        return (names.contains(db) || names.contains(visible))
                && !collection.equals("system.views")
                && !Namespaces.isStaging(collection);
    }

    /** Whether it is a working collection that is left out unless it is known to be meant for a name that is kept. */
    public boolean mayAwaitRename(String namespace) {
        return hasAnyBeside(namespace)
                && !contains(namespace)
                && Namespaces.isWorking(namespace)
                && !Namespaces.isResharding(namespace);
    }

    /** Whether any collection of the same database is excluded. */
    boolean hasAnyBeside(String namespace) {
        int length = namespace.indexOf('.') + 1;
        for (String name : names) {
            if (name.regionMatches(0, namespace, 0, length)) {
                return true;
            }
        }
        return false;
    }
}
