package cutline.restore;

import cutline.archive.Erasure;
import cutline.inspect.ErasuresElsewhere;
import cutline.past.ClusterAt;
import cutline.restore.plan.Request;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The erasures that a restore heeds: those of the store that it reads, and the target's own. */
record HeededErasures(Restores restores, Request request) {
    /** Enough for what is only shown. */
    static final Duration FOR_A_PLAN = Duration.ofSeconds(3);

    static final Duration FOR_WRITING = Duration.ofSeconds(10);

    /** The target's own store may be the very thing that was lost, so it gets only {@code patience}. */
    ClusterAt leaveOutOf(ClusterAt past, Duration patience) {
        StoreAddress from = request.from();
        Stream<Erasure> ofTarget = from == null ? Stream.empty() : ofTargetIn(from, past, patience);
        return past.leavingOut(Stream.concat(restores.source(from).erasures().from(request.time()).stream(), ofTarget)
                .distinct()
                .toList());
    }

    private Stream<Erasure> ofTargetIn(StoreAddress other, ClusterAt past, Duration patience) {
        ClusterDecisions cluster = new ClusterDecisions(restores);
        List<Erasure> erasures = Stream.concat(
                        cluster.erasuresInCluster().orElse(List.of()).stream(),
                        cluster.erasuresInOwnStore(request.time(), patience).stream())
                .filter(erasure -> erasure.overlaps(request.time(), request.time()))
                .distinct()
                .toList();
        return erasures.isEmpty()
                ? Stream.empty()
                : erasures.stream()
                        .map(
                                new ErasuresElsewhere(restores.cluster().control(), other, restores.source(other), past)
                                        ::translate);
    }
}
