package cutline.restore.files;

import com.google.common.base.Suppliers;
import cutline.filebuild.CollectionRequest;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.ErasedLeftOut;
import cutline.restore.plan.Planned;
import cutline.restore.schema.HomeChoice;
import cutline.restore.schema.ShardCatalogs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Which of the target's shards get the files of each collection. It looks up the databases' primary shards only once. */
public final class FilePlacement {
    private final DesiredState desired;
    private final Function<String, Optional<String>> primaryShards;
    private final Map<String, String> homes = new ConcurrentHashMap<>();

    public FilePlacement(DesiredState desired, Hosts hosts) {
        this(desired, askingOnce(hosts));
    }

    /** For a restore that has yet to begin, and will first move some databases. */
    public static FilePlacement planned(DesiredState desired, Hosts hosts) {
        Supplier<Map<String, String>> moved = Suppliers.memoize(() -> new HomeChoice(hosts, desired)
                .moves().stream().collect(Collectors.toMap(HomeChoice.Move::db, HomeChoice.Move::to)));
        Function<String, Optional<String>> now = askingOnce(hosts);
        return new FilePlacement(
                desired, db -> Optional.ofNullable(moved.get().get(db)).or(() -> now.apply(db)));
    }

    private static Function<String, Optional<String>> askingOnce(Hosts hosts) {
        Supplier<Map<String, String>> homes = Suppliers.memoize(() -> ShardCatalogs.homes(hosts));
        return db -> Optional.ofNullable(homes.get().get(db));
    }

    /** {@code primaryShards} answers for the databases that the target has. */
    public FilePlacement(DesiredState desired, Function<String, Optional<String>> primaryShards) {
        this.desired = desired;
        this.primaryShards = primaryShards;
    }

    /** What {@code shard} must build of {@code written}. */
    public List<CollectionRequest> requests(List<Planned> written, String shard) {
        return written.stream()
                .filter(collection -> owners(collection).contains(shard))
                .map(collection ->
                        new FileChoice(collection).request(desired.past(), shard, desired.partsFor(collection, shard)))
                .toList();
    }

    /** As many of one shard's {@code requests} as its arm has room for. {@code onLoaded} gets the name of each other one. */
    static List<CollectionRequest> withFewEnoughErased(List<CollectionRequest> requests, Consumer<String> onLoaded) {
        List<CollectionRequest> kept = new ArrayList<>();
        int room = ErasedLeftOut.MOST_IN_FILES;
        for (CollectionRequest request : requests) {
            int erased = Objects.requireNonNull(request.source()).erased().size();
            if (erased <= room) {
                room -= erased;
                kept.add(request);
            } else {
                onLoaded.accept(request.name());
            }
        }
        return kept;
    }

    public Set<String> owners(Planned collection) {
        if (!collection.isSharded()) {
            return Set.of(homes.computeIfAbsent(collection.name().db(), this::homeOf));
        }
        return collection.source().parts().stream()
                .map(part -> desired.placement().targetOf(part.shard()))
                .collect(Collectors.toSet());
    }

    private String homeOf(String db) {
        return primaryShards
                .apply(db)
                .orElse(Objects.requireNonNull(desired.primaryShards().get(db)));
    }
}
