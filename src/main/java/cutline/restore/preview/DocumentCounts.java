package cutline.restore.preview;

import cutline.base.Parallel;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.preview.DocumentSamples.Read;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.Collectors;

/** Counts small collections, and samples large ones. The store's indexes cannot tell a small one's documents from its neighbours'. */
public final class DocumentCounts {
    private static final int AT_ONCE = 8;

    public record Count(long documents, long bytes, boolean estimated, Map<String, Long> bytesByShard) {}

    private DocumentCounts() {}

    public static Map<Name, Count> of(ClusterAt cluster, Map<Name, CollectionAt> collections) {
        return of(cluster, new Sizes(cluster, List.copyOf(collections.values())), collections);
    }

    /** The smallest come first, as the indexes say least about those. */
    static Map<Name, Count> of(ClusterAt cluster, Sizes sizes, Map<Name, CollectionAt> collections) {
        Map<Name, Count> counts = new ConcurrentHashMap<>();
        DocumentSamples samples = new DocumentSamples(cluster, sizes);
        List<Map.Entry<Name, CollectionAt>> bySize = collections.entrySet().stream()
                .sorted(Comparator.comparingLong(
                        named -> sizes.of(named.getValue()).bytes()))
                .toList();
        Parallel.forEach(AT_ONCE, bySize, named -> {
            DoubleAdder documents = new DoubleAdder();
            DoubleAdder bytes = new DoubleAdder();
            Read read = samples.visit(named.getValue(), (batch, weight) -> {
                documents.add(weight * batch.size());
                batch.forEach(document -> bytes.add(weight * document.length));
            });
            Amount amount = read == Read.NOTHING
                    ? sizes.of(named.getValue())
                    : new Amount(Math.round(documents.sum()), Math.round(bytes.sum()));
            counts.put(
                    named.getKey(),
                    new Count(
                            amount.documents(),
                            amount.bytes(),
                            read != Read.ALL,
                            shares(amount.bytes(), sizes, named.getValue())));
        });
        return counts;
    }

    private static Map<String, Long> shares(long bytes, Sizes sizes, CollectionAt collection) {
        double scale = (double) bytes / Math.max(1, sizes.of(collection).bytes());
        return collection.parts().stream()
                .collect(Collectors.toMap(
                        CollectionAt.Part::shard,
                        part -> Math.round(scale * sizes.of(part).bytes())));
    }
}
