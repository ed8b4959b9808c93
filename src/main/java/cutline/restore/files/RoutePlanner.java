package cutline.restore.files;

import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.mongo.Endpoint;
import cutline.restore.files.RoutePlan.Load;
import cutline.restore.plan.Planned;
import cutline.restore.route.RestoreContext;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Makes a group's {@link RoutePlan}, for the collections that their definitions allow to be written. */
record RoutePlanner(RestoreContext job, Endpoint group, FilePlacement placement) {
    private static final String TINY = "it is one of many tiny collections, which are faster to load";

    RoutePlan plan(List<Planned> own) {
        RoutePlan plan = RoutePlan.ALL_WRITTEN.amendedBy(aheadOfTheClock(own));
        plan = plan.amendedBy(tiny(plan.writtenAmong(own)));
        return plan.amendedBy(tooManyErased(plan.writtenAmong(own)));
    }

    /** The store orders a capped collection by the time of insert, and another cluster's clock may be ahead. */
    private List<Load> aheadOfTheClock(List<Planned> own) {
        List<Planned> capped = matching(own, each -> each.source().isCapped());
        return capped.isEmpty() || group.awaitMajority().isAfter(job.request().time())
                ? List.of()
                : List.of(Load.afterRestarts("it is capped, and the target's clock is behind the backup", capped));
    }

    private List<Load> tiny(List<Planned> own) {
        Set<String> written = job.heldLease().waiting(() -> TinyCollections.worthWriting(own, this::bytesHere)).stream()
                .map(RoutePlanner::nameInBuild)
                .collect(Collectors.toSet());
        List<Planned> tiny = matching(own, each -> !written.contains(nameInBuild(each)));
        if (tiny.isEmpty()) {
            return List.of();
        }
        job.heldLease()
                .post("%s will load %d tiny collections, which is faster than writing them"
                        .formatted(job.context().group().name(), tiny.size()));
        boolean allKnowPlans = LiveAgents.of(job.context().control()).allSupport(AgentInfo.MANY_COLLECTIONS);
        // A load of a time series can teach a server what a restart would make it forget.
        Map<Boolean, List<Planned>> early = tiny.stream()
                .collect(Collectors.partitioningBy(
                        each -> allKnowPlans && !each.source().isTimeSeries()));
        return List.of(
                Load.besideBuild(TINY, early.getOrDefault(true, List.of())),
                Load.afterRestarts(TINY, early.getOrDefault(false, List.of())));
    }

    private List<Load> tooManyErased(List<Planned> own) {
        Set<String> crowdedOut = new HashSet<>();
        List<Planned> leavingOut = matching(
                own,
                each -> each.source().isCapped()
                        || !job.desired().past().erasedFrom(each.source()).ids().isEmpty());
        FilePlacement.withFewEnoughErased(placement.requests(leavingOut, job.shard()), name -> {
            job.heldLease().post("loading " + name + ", as " + FileChoice.TOO_MANY_ERASED);
            crowdedOut.add(name);
        });
        return List.of(Load.afterRestarts(
                FileChoice.TOO_MANY_ERASED, matching(own, each -> crowdedOut.contains(nameInBuild(each)))));
    }

    private long bytesHere(Planned collection) {
        return job.desired().partsFor(collection, job.shard()).stream()
                .mapToLong(job.desired().past()::estimateBytes)
                .sum();
    }

    private static String nameInBuild(Planned collection) {
        return new FileChoice(collection).nameInBuild();
    }

    private static List<Planned> matching(List<Planned> collections, Predicate<Planned> test) {
        return collections.stream().filter(test).toList();
    }
}
