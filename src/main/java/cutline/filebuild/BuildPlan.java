package cutline.filebuild;

import static java.util.Objects.requireNonNull;

import cutline.past.ClusterAt;
import cutline.past.DocumentPieces;
import cutline.run.KeyRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A build's work, fixed before it begins. It is in keys and not in stored objects, so it outlasts a compaction.
 *
 * @param bundles the collections that share stretches, by their places in the request, and in the store's order
 * @param stretches by source shard, and then in key order
 */
public record BuildPlan(List<Bundle> bundles, List<PlannedStretch> stretches) {
    public record Bundle(List<Integer> collections) {}

    /** The same stored runs give the same plan. */
    public static BuildPlan of(ClusterAt cluster, List<CollectionRequest> requests) {
        return StretchPlanner.plan(cluster, DocumentPieces.PIECE_BYTES, SourceCollection.allOf(requests, cluster));
    }

    /** Whether it has every key of every part of {@code sources} once, and nothing else. */
    boolean covers(List<SourceCollection> sources) {
        Map<Source, KeyRange> left = new HashMap<>();
        for (SourceCollection source : sources) {
            KeyRange whole = KeyRange.of(source.firstKey().collection());
            source.parts().forEach(part -> left.put(new Source(source.number(), part.shard()), whole));
            if (source.stored() == null) {
                left.put(new Source(source.number(), null), whole);
            }
        }
        for (PlannedStretch stretch : stretches) {
            for (PlannedStretch.Share share : stretch.shares()) {
                Source source = new Source(share.collection(), stretch.shard());
                KeyRange rest = left.remove(source);
                KeyRange keys = rest == null
                        ? null
                        : KeyRange.of(rest.from().collection())
                                .within(stretch.keys())
                                .orElse(null);
                if (rest == null || keys == null || !keys.from().equals(rest.from())) {
                    return false;
                }
                if (!keys.equals(rest)) {
                    left.put(source, new KeyRange(requireNonNull(keys.to()), rest.to()));
                }
            }
        }
        return left.isEmpty();
    }

    private record Source(int collection, @Nullable String shard) {}

    /** {@code collections} are whole bundles. */
    List<PlannedStretch> stretchesOf(Set<Integer> collections) {
        return stretches.stream()
                .filter(stretch ->
                        collections.contains(stretch.shares().getFirst().collection()))
                .toList();
    }
}
