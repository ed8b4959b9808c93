package cutline.rebuild.seed;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.fold.CatalogEntry;
import cutline.mongo.Server;
import cutline.past.Comparables;
import cutline.rebuild.Rebuilds;
import cutline.selfcheck.CatalogComparison;
import cutline.selfcheck.MemberSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The users' collections as a primary defined them at one time. A new member takes these and not the store's, since no log has a
 * rolling index build, or the flags by which a time series' queries are planned.
 */
public record PeerCatalog(List<CatalogEntry> collections) {
    static PeerCatalog at(Server primary, ClusterTime time) {
        List<CatalogEntry> collections = new ArrayList<>();
        new MemberSnapshot(primary, time)
                .listCatalog(listing -> CatalogComparison.entryIn(listing)
                        .filter(Comparables::isRestored)
                        .ifPresent(collections::add));
        return new PeerCatalog(collections);
    }

    /** @throws Refused unless {@code stored}, which is of the same time, has the same collections */
    List<CatalogEntry> inPlaceOf(List<CatalogEntry> stored) {
        Map<UUID, CatalogEntry> live = Maps.uniqueIndex(collections, CatalogEntry::uuid);
        Map<UUID, CatalogEntry> logged =
                Maps.uniqueIndex(stored.stream().filter(Comparables::isRestored).toList(), CatalogEntry::uuid);
        List<String> unmatched = Stream.concat(live.values().stream(), logged.values().stream())
                .filter(entry ->
                        Sets.symmetricDifference(live.keySet(), logged.keySet()).contains(entry.uuid()))
                .map(CatalogEntry::namespace)
                .distinct()
                .toList();
        if (!unmatched.isEmpty()) {
            throw Rebuilds.needsInitialSync("only one of the primary and the store has " + Units.some(unmatched));
        }
        return stored.stream()
                .map(entry -> live.getOrDefault(entry.uuid(), entry))
                .toList();
    }
}
