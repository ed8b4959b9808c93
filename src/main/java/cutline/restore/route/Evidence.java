package cutline.restore.route;

import com.google.common.util.concurrent.AtomicLongMap;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.control.VerifiedCollections;
import cutline.control.VerifiedCollections.Proof;
import cutline.control.VerifiedCollections.Verified;
import cutline.mongo.Endpoint;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Notes, for the restore's result, what it has verified of each collection. */
public record Evidence(RestoreContext job) {
    private record Holding(Planned collection, Endpoint server) {}

    /** See {@link Verified} for the components. */
    public record Filled(
            Proof proof,
            @Nullable String whyLoaded,
            @Nullable List<String> loadedOn) {
        public static final Filled WRITTEN = new Filled(Proof.WRITTEN, null, null);
        private static final Filled REWOUND = new Filled(Proof.REWOUND, null, null);

        public static Filled loaded(@Nullable String why) {
            return new Filled(Proof.LOADED, why, null);
        }

        public static Filled writtenBut(List<String> loadedOn, @Nullable String why) {
            return new Filled(Proof.WRITTEN, why, loadedOn);
        }
    }

    /** Once every collection is staged and verified, and before writes are blocked. */
    public void ofStaging(Function<Planned, Filled> filled) {
        save(() -> {
            Map<String, Endpoint> homes = new HashMap<>();
            List<Holding> holdings = job.desired().collections().stream()
                    .flatMap(collection -> holdings(collection, homes))
                    .toList();
            AtomicLongMap<Name> documents = AtomicLongMap.create();
            Parallel.forEach(
                    Hosts.SIDE_BY_SIDE,
                    holdings,
                    each -> documents.addAndGet(each.collection().name(), count(each)));
            return listing(each -> verified(each, filled.apply(each), documents.get(each.name())));
        });
    }

    /** {@code kept} has the collections that were not loaded. */
    public void ofRewind(Set<UUID> kept) {
        save(() -> listing(each ->
                verified(each, kept.contains(each.source().uuid()) ? Filled.REWOUND : Filled.loaded(null), null)));
    }

    private void save(Supplier<VerifiedCollections> collections) {
        VerifiedCollections.of(job.context().control(), job.operation()).fix(collections);
    }

    private VerifiedCollections listing(Function<Planned, Verified> line) {
        return new VerifiedCollections(
                job.desired().collections().stream().map(line).toList());
    }

    /** A router would first have to read each collection's routing table. */
    private Stream<Holding> holdings(Planned collection, Map<String, Endpoint> homes) {
        Stream<Endpoint> servers = collection.isSharded()
                ? collection.source().parts().stream()
                        .map(part -> job.desired().placement().targetOf(part.shard()))
                        .distinct()
                        .map(job.hosts()::shard)
                : Stream.of(homes.computeIfAbsent(collection.name().db(), job.hosts()::homeOf));
        return servers.map(server -> new Holding(collection, server));
    }

    /** With no filter, the server reads no document for it. */
    private long count(Holding holding) {
        Name staging = holding.collection().staging(job.operation());
        return holding.server()
                .run(staging.db(), Fields.of("count", staging.collection()))
                .getNumber("n")
                .longValue();
    }

    private static Verified verified(Planned collection, Filled filled, @Nullable Long documents) {
        return new Verified(
                collection.name().visible().toString(),
                filled.proof(),
                documents,
                collection.source().indexes().size(),
                filled.whyLoaded(),
                filled.loadedOn());
    }
}
