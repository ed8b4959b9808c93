package cutline.restore.files;

import cutline.filebuild.CollectionRequest;
import cutline.restore.plan.Blueprint;
import cutline.restore.plan.Planned;
import cutline.restore.target.Hosts;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Which of the target's shards get the files of each collection. It looks up a database's primary shard only once. */
public final class FilePlacement {
    private final Blueprint blueprint;
    private final Hosts hosts;
    private final Map<String, String> homes = new ConcurrentHashMap<>();

    public FilePlacement(Blueprint blueprint, Hosts hosts) {
        this.blueprint = blueprint;
        this.hosts = hosts;
    }

    /** What {@code shard} must build of {@code written}. */
    public List<CollectionRequest> requests(List<Planned> written, String shard) {
        return written.stream()
                .filter(collection -> owners(collection).contains(shard))
                .map(collection -> new FileChoice(collection).request(shard, blueprint.partsFor(collection, shard)))
                .toList();
    }

    public Set<String> owners(Planned collection) {
        if (!collection.isSharded()) {
            return Set.of(homes.computeIfAbsent(collection.name().db(), this::homeOf));
        }
        return collection.source().parts().stream()
                .map(part -> blueprint.placement().targetOf(part.shard()))
                .collect(Collectors.toSet());
    }

    private String homeOf(String db) {
        return hosts.primaryShard(db)
                .orElse(Objects.requireNonNull(blueprint.primaryShards().get(db)));
    }
}
