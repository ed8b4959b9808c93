package cutline.restore.preview;

import cutline.base.Failure;
import cutline.fold.Folded;
import cutline.index.IndexEntries;
import cutline.index.IndexSpec;
import cutline.index.Writable;
import cutline.job.Measuring;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.DocumentSample;
import cutline.restore.schema.IndexKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.bson.BsonDocument;

/** Finds by a small sample how many entries arrays add to ordinary indexes. No definition says that, and it can be most of a build. */
final class ArrayEntries {
    private static final int SPOTS = 4;
    private static final int MOST_COLLECTIONS = 8;
    private static final int LEAST_ONE_IN = 10;

    private final ClusterAt past;
    private final Sizes sizes;
    private final Map<UUID, Double> sampled = new HashMap<>();

    ArrayEntries(ClusterAt past, Sizes sizes) {
        this.past = past;
        this.sizes = sizes;
    }

    /** It is 0 for all but the first few collections that are a large part of some shard. Each is sampled once. */
    double forEachByte(CollectionAt collection, List<BsonDocument> indexes) {
        return sizes.measuredOf(collection).stream()
                .filter(part -> sizes.of(part).bytes()
                        >= Math.max(Measuring.TELLING_BYTES, sizes.ofShard(part.shard()) / LEAST_ONE_IN))
                .findFirst()
                .filter(_ -> sampled.containsKey(collection.uuid()) || sampled.size() < MOST_COLLECTIONS)
                .map(part ->
                        sampled.computeIfAbsent(collection.uuid(), _ -> forEachByte(past, collection, part, indexes)))
                .orElse(0.0);
    }

    /** Beyond one entry in each index for each document. Other kinds of index are priced by their kind. */
    static double forEachByte(ClusterAt past, CollectionAt collection, Part part, List<BsonDocument> indexes) {
        List<BsonDocument> ordinary = indexes.stream()
                .filter(spec -> IndexKind.of(spec) == IndexKind.ORDINARY)
                .filter(spec -> Writable.whyNotIndex(spec).isEmpty()
                        && !IndexSpec.of(spec).isAsked())
                .filter(spec -> !IndexSpec.of(spec).isId())
                .toList();
        if (ordinary.isEmpty()) {
            return 0;
        }
        AtomicLong beyondOne = new AtomicLong();
        IndexEntries entries = new IndexEntries(ordinary, (_, _) -> beyondOne.incrementAndGet());
        long bytes = 0;
        for (Folded document : sample(past, collection, part)) {
            entries.add(document.bytes(), 0, 1);
            beyondOne.addAndGet(-ordinary.size());
            bytes += document.bytes().length;
        }
        return (double) Math.max(0, beyondOne.get()) / Math.max(1, bytes);
    }

    /** Damage must not stop a forecast. The restore reports it, if it needs that block. */
    private static List<Folded> sample(ClusterAt past, CollectionAt collection, Part part) {
        try {
            return new DocumentSample(past, List.of(new DocumentSample.Source(collection, part)))
                    .spots(SPOTS).stream()
                            .flatMap(Optional::stream)
                            .flatMap(spot -> spot.stored().documents().stream())
                            .toList();
        } catch (Failure unreadable) {
            return List.of();
        }
    }
}
