package cutline.filebuild;

import cutline.past.ClusterAt;
import cutline.past.DocumentPieces;
import java.util.List;
import java.util.Set;

/**
 * A build's work, fixed before it begins. It is in keys and not in stored objects, so it outlasts a compaction.
 *
 * @param bundles the collections that share stretches, by their places in the request, and in the store's order
 * @param stretches by source shard, and then in key order
 */
public record BuildPlan(List<Bundle> bundles, List<Stretch> stretches) {
    public record Bundle(List<Integer> collections) {}

    /** The same stored runs give the same plan. */
    public static BuildPlan of(ClusterAt cluster, List<CollectionRequest> requests) {
        return new Planner(cluster, DocumentPieces.PIECE_BYTES).plan(SourceCollection.allOf(requests, cluster));
    }

    /** {@code collections} are whole bundles. */
    List<Stretch> stretchesOf(Set<Integer> collections) {
        return stretches.stream()
                .filter(stretch ->
                        collections.contains(stretch.shares().getFirst().collection()))
                .toList();
    }
}
