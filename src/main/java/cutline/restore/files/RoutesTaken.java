package cutline.restore.files;

import cutline.base.Parallel;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import cutline.restore.route.Evidence.Filled;
import cutline.restore.route.RestoreContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** How each collection was filled in the end, for the result. It was written only where a group has taken files into it. */
final class RoutesTaken {
    private final RestoreContext job;
    private final FilePlacement placement;
    private final Set<UUID> unwritable;
    private final Set<Name> moved;
    private final Map<String, OnShard> byShard;

    /** @param whyGivenUp stands for the collections that have no reason of their own */
    private record OnShard(Set<Name> written, Map<UUID, String> reasons, Optional<String> whyGivenUp) {}

    /** @param moved those that were loaded again, as their database was moved */
    RoutesTaken(RestoreContext job, FilesTerms terms, List<FilesProgress> ready, List<Planned> moved) {
        this.job = job;
        this.placement = new FilePlacement(job.desired(), job.hosts());
        this.unwritable = Set.copyOf(terms.loaded());
        this.moved = moved.stream().map(Planned::name).collect(Collectors.toSet());
        this.byShard =
                Parallel.map(
                                Hosts.SIDE_BY_SIDE,
                                ready,
                                progress -> Map.entry(progress.group().shard(), read(progress)))
                        .stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    Filled of(Planned collection) {
        if (moved.contains(collection.name())) {
            return Filled.loaded("its database was moved");
        }
        if (unwritable.contains(collection.source().uuid())) {
            return Filled.loaded(
                    new FileChoice(collection).whyLoaded(job.desired().past()).orElse(null));
        }
        Set<String> owners = placement.owners(collection);
        Name staging = collection.staging(job.operation());
        List<String> loadedOn = owners.stream()
                .filter(shard -> !on(shard).written().contains(staging))
                .sorted()
                .toList();
        if (loadedOn.isEmpty()) {
            return Filled.WRITTEN;
        }
        OnShard first = on(loadedOn.getFirst());
        String why = Objects.toString(
                first.reasons().get(collection.source().uuid()),
                first.whyGivenUp().orElse(null));
        return loadedOn.size() == owners.size() ? Filled.loaded(why) : Filled.writtenBut(loadedOn, why);
    }

    private OnShard on(String shard) {
        return byShard.getOrDefault(shard, new OnShard(Set.of(), Map.of(), Optional.empty()));
    }

    private OnShard read(FilesProgress progress) {
        FilesRows rows = new FilesRows(job.context().control(), job.operation(), progress.group());
        Set<Name> written = rows.swapPlan().value().filter(_ -> progress.armed()).stream()
                .flatMap(plan -> plan.collections().stream())
                .map(FileSwapPlan.Destination::name)
                .collect(Collectors.toSet());
        return new OnShard(written, rows.amendedRoutePlan().reasons(), rows.whyGivenUp());
    }
}
