package cutline.inspect;

import cutline.base.ClusterTime;
import cutline.diff.GroupLog;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** Which collections have had which names, as far as a store shows. */
final class NameHolders {
    private final List<Sighting> sightings = new ArrayList<>();

    /** @param isNew whether its group did not have it before */
    private record Sighting(ClusterTime time, CatalogEntry entry, boolean isNew) {}

    void add(ClusterAt cluster) {
        cluster.groups().stream()
                .flatMap(group -> cluster.group(group.shard()).catalog().stream())
                .forEach(entry -> sightings.add(new Sighting(cluster.time(), entry, false)));
    }

    void add(GroupLog.CatalogChange change) {
        if (change.after() != null) {
            sightings.add(new Sighting(change.time(), change.after(), change.before() == null));
        }
    }

    List<CatalogEntry> named(Set<String> namespaces) {
        return sightings.stream()
                .map(Sighting::entry)
                .filter(entry -> namespaces.contains(entry.namespace()))
                .toList();
    }

    /**
     * With the collections that a load or a reshard has replaced by one of them, under whatever name it had then.
     *
     * @param alive those that still exist, and so have documents of their own
     */
    List<UUID> withForerunners(List<UUID> collections, Set<UUID> alive) {
        List<UUID> all = new ArrayList<>(collections);
        for (int next = 0; next < all.size(); next++) {
            forerunnersOf(all.get(next)).stream()
                    .filter(earlier -> !alive.contains(earlier) && !all.contains(earlier))
                    .forEach(all::add);
        }
        return all;
    }

    /**
     * One that was created under a user's name began empty. Of one that is older than the log, nothing is known. An earlier
     * holder that was renamed away was not replaced: a scratch name can serve unrelated collections in turn.
     */
    private List<UUID> forerunnersOf(UUID collection) {
        List<Sighting> own = sightingsOf(collection);
        if (own.stream().anyMatch(each -> Namespaces.isOutput(each.entry().name()))) {
            return List.of(); // A pipeline can read anything.
        }
        return own.stream()
                .filter(each -> Namespaces.isUserCollection(
                        each.entry().db(), each.entry().name()))
                .limit(1)
                .filter(first -> !(first.isNew() && first.equals(own.getFirst())))
                .flatMap(first -> sightings.stream()
                        .filter(other ->
                                other.entry().namespace().equals(first.entry().namespace())
                                        && other.time().isBefore(first.time())))
                .map(Sighting::entry)
                .filter(this::endedUnderThatName)
                .map(CatalogEntry::uuid)
                .distinct()
                .toList();
    }

    private boolean endedUnderThatName(CatalogEntry entry) {
        return sightingsOf(entry.uuid()).getLast().entry().namespace().equals(entry.namespace());
    }

    private List<Sighting> sightingsOf(UUID collection) {
        return sightings.stream()
                .filter(each -> each.entry().uuid().equals(collection))
                .sorted(Comparator.comparing(Sighting::time))
                .toList();
    }
}
