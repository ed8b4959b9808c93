package cutline.log;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.fold.CatalogEntry;
import cutline.past.GroupAt;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the collections whose documents a group's stored history has. An excluded one is among them until it is marked. */
final class UnmarkedCollections {
    private static final Logger LOG = LoggerFactory.getLogger(UnmarkedCollections.class);

    private UnmarkedCollections() {}

    /** It goes by the names at the end of the stored log, and not by the live ones, which a rename may have changed since. */
    static List<CatalogEntry> in(Archive archive, Group group) {
        try {
            GroupView stored = archive.group(group, archive.contents());
            ClusterTime end = stored.log().settled();
            return stored.coverage().baseFor(end).isEmpty()
                    ? List.of()
                    : new GroupAt(archive.store(), stored.sourcesAt(end))
                            .catalog().stream()
                                    .filter(entry -> !entry.isExcluded())
                                    .toList();
        } catch (Failure unreadable) {
            // The log must go on, and the copy that mends the damage marks them.
            LOG.warn("cannot look for excluded collections in the store: {}", unreadable.getMessage());
            return List.of();
        }
    }
}
