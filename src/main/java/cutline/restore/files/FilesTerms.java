package cutline.restore.files;

import cutline.past.Name;
import cutline.restore.plan.Planned;
import cutline.restore.route.RestoreContext;
import cutline.restore.staging.Staging;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * What the leader settles once for all groups.
 *
 * @param loaded the collections that no group writes, by their UUIDs in the backup
 * @param unused whether the cluster had no collection, and so no client that a pause could harm
 */
public record FilesTerms(List<UUID> loaded, boolean unused) {
    private static final String LOAD = "fill";

    static FilesTerms choose(RestoreContext job) {
        return new FilesTerms(
                job.desired().collections().stream()
                        .filter(collection -> new FileChoice(collection)
                                .whyLoaded(job.desired().past())
                                .isPresent())
                        .map(collection -> collection.source().uuid())
                        .toList(),
                holdsNothing(job.target().collections(_ -> true)));
    }

    static boolean holdsNothing(Map<Name, UUID> collections) {
        return collections.keySet().stream().noneMatch(Name::ordinary);
    }

    Staging toLoad(RestoreContext job) {
        Set<UUID> chosen = Set.copyOf(loaded);
        return new Staging(job, LOAD, matching(job, chosen::contains));
    }

    /** A group may still have to load some of them. */
    List<Planned> toWrite(RestoreContext job) {
        Set<UUID> chosen = Set.copyOf(loaded);
        return matching(job, uuid -> !chosen.contains(uuid));
    }

    private static List<Planned> matching(RestoreContext job, Predicate<UUID> test) {
        return job.desired().collections().stream()
                .filter(collection -> test.test(collection.source().uuid()))
                .toList();
    }
}
