package cutline.restore;

import com.mongodb.MongoServerException;
import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.control.Origins;
import cutline.mongo.ErrorCodes;
import cutline.restore.plan.Request;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The erasures that a restore heeds: those of the store that it reads, and the target's own. */
record HeededErasures(Restores restores, Request request) {
    /** Enough for what is only shown. */
    static final Duration FOR_A_PLAN = Duration.ofSeconds(3);

    static final Duration FOR_WRITING = Duration.ofSeconds(10);

    /** The target's own store may be the very thing that was lost, so it gets only {@code patience}. */
    List<Erasure> read(Duration patience) {
        StoreAddress from = request.from();
        Stream<Erasure> ofTarget = from == null ? inCluster().stream() : ofTargetIn(from, patience);
        return Stream.concat(restores.source(from).erasures().from(request.time()).stream(), ofTarget)
                .distinct()
                .toList();
    }

    /** A store that the collection was loaded from holds its past, where it may have had yet other UUIDs. */
    private Stream<Erasure> ofTargetIn(StoreAddress other, Duration patience) {
        Set<UUID> loaded = new Origins(restores.cluster().control()).sourcesIn(other);
        return Stream.concat(inCluster().stream(), inOwnStore(patience).stream())
                .map(erasure -> Collections.disjoint(loaded, erasure.collections()) ? byUuidAlone(erasure) : erasure);
    }

    /** An operator's command may not read them. Every agent may. */
    private List<Erasure> inCluster() {
        try {
            return restores.cluster().erasures().all();
        } catch (MongoServerException e) {
            if (e.getCode() != ErrorCodes.UNAUTHORIZED) {
                throw e;
            }
            return List.of();
        }
    }

    /** It has those of earlier releases too. Whether it takes writes is no matter. */
    private List<Erasure> inOwnStore(Duration patience) {
        Optional<Archive> own = restores.history().archive();
        return CompletableFuture.supplyAsync(
                        () -> own.map(archive -> archive.erasures().from(request.time()))
                                .orElse(List.of()),
                        Thread::startVirtualThread)
                .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> List.of())
                .join();
    }

    /** Another store may be an older copy of the target's own, or hold strangers under the same names. */
    private static Erasure byUuidAlone(Erasure erasure) {
        return new Erasure(
                List.of(), erasure.collections(), erasure.ids(), erasure.after(), erasure.through(), erasure.madeAt());
    }
}
