package cutline.past;

import cutline.oplog.Namespaces;
import cutline.past.PrimaryShardCatalog.Named;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the time series whose buckets were left without a view. The server makes the view just after the buckets, and drops
 * it just before them. Such a moment looks the same, and only what follows it in the log tells the two apart.
 */
final class MissingViews {
    private final GroupsAt groups;
    private final Map<String, Set<String>> byDatabase = new ConcurrentHashMap<>();

    MissingViews(GroupsAt groups) {
        this.groups = groups;
    }

    /** The names that the views would have. */
    Set<String> in(String db) {
        return byDatabase.computeIfAbsent(db, this::find);
    }

    private Set<String> find(String db) {
        String shard = groups.primaryShard(db).orElseThrow();
        PrimaryShardCatalog home = groups.home(shard);
        Set<String> missing = new HashSet<>();
        for (Named named : home.collections()) {
            if (named.db().equals(db)
                    && named.name().startsWith(Namespaces.BUCKETS_PREFIX)
                    && home.ddlInFlight(db, named.name()).isEmpty()) {
                missing.add(named.name().substring(Namespaces.BUCKETS_PREFIX.length()));
            }
        }
        GroupCatalog then = groups.catalog(shard);
        removeViewsOf(then, db, missing);
        if (!missing.isEmpty()) {
            groups.momentLater(shard).map(GroupCatalog::new).ifPresent(later -> {
                removeViewsOf(later, db, missing);
                missing.removeIf(name -> hasBuckets(then, db, name) && !hasBuckets(later, db, name));
            });
        }
        return missing;
    }

    private static void removeViewsOf(GroupCatalog catalog, String db, Set<String> names) {
        catalog.views(db).stream().filter(ViewAt::isOfTimeSeries).forEach(view -> names.remove(view.name()));
    }

    private static boolean hasBuckets(GroupCatalog catalog, String db, String series) {
        return catalog.entry(db + "." + Namespaces.BUCKETS_PREFIX + series).isPresent();
    }
}
