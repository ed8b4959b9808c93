package cutline.restore.schema;

import cutline.bson.Fields;
import cutline.past.CollectionAt.Sharding;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.bson.BsonDocument;

/** A client can shard a collection or refine its key, and no shard's catalog shows that. */
public record ShardKeys(Hosts hosts) {
    /** The first of {@code collections} whose key is not the planned one. {@code place} says where each is now. */
    public Optional<Planned> firstChanged(List<Planned> collections, Function<Planned, Name> place) {
        Map<Name, List<String>> keys = new HashMap<>();
        for (BsonDocument sharded : hosts.config("collections", Fields.of("unsplittable", Fields.of("$ne", true)))) {
            keys.put(
                    Name.parse(Fields.text(sharded, "_id")),
                    List.copyOf(sharded.getDocument("key").keySet()));
        }
        return collections.stream()
                .filter(planned ->
                        !keys.getOrDefault(place.apply(planned), List.of()).equals(keyFields(planned)))
                .findFirst();
    }

    private static List<String> keyFields(Planned planned) {
        Sharding sharding = planned.source().sharding();
        return sharding != null && planned.isSharded()
                ? List.copyOf(sharding.key().keySet())
                : List.of();
    }
}
