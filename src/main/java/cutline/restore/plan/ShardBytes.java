package cutline.restore.plan;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import cutline.base.Parallel;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.DocumentSample;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Roughly how much each shard of a backup holds of some collections. It is good for comparing shards, and reads no documents. */
public final class ShardBytes {
    /** In a larger cluster the shards' images stand in, as the manifests of all would take many seconds to read. */
    public static final long LARGE_CLUSTER_BYTES = 64L << 30;

    private static final int SHARDS_AT_ONCE = 4;

    private ShardBytes() {}

    /** A shard that holds none of {@code collections} is left out. */
    public static Map<String, Long> of(ClusterAt past, List<CollectionAt> collections) {
        ListMultimap<String, DocumentSample.Source> parts =
                MultimapBuilder.treeKeys().arrayListValues().build();
        for (CollectionAt collection : collections) {
            collection.parts().forEach(part -> parts.put(part.shard(), new DocumentSample.Source(collection, part)));
        }
        boolean large = parts.keySet().stream().mapToLong(past::imageBytes).sum() > LARGE_CLUSTER_BYTES;
        return Parallel.map(
                        SHARDS_AT_ONCE,
                        List.copyOf(parts.keySet()),
                        shard -> Map.entry(
                                shard,
                                large
                                        ? past.imageBytes(shard)
                                        : new DocumentSample(past, parts.get(shard)).storedBytes()))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
