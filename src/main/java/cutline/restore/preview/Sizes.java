package cutline.restore.preview;

import cutline.base.Parallel;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt.Part;
import cutline.restore.plan.DesiredState;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** About how much each shard held of each collection at the time restored, from the store's indexes alone. */
final class Sizes {
    private static final int READS_AT_ONCE = 8;
    private static final long USUAL_DOCUMENT_BYTES = 1000;

    private final Map<Part, Long> bytes = new ConcurrentHashMap<>();
    private final Map<Part, Long> documentBytes = new ConcurrentHashMap<>();

    Sizes(DesiredState desired) {
        ClusterAt past = desired.past();
        List<Part> parts = desired.collections().stream()
                .flatMap(collection -> collection.source().parts().stream())
                .toList();
        Parallel.forEach(READS_AT_ONCE, parts, part -> {
            bytes.put(part, past.estimateBytes(part));
            long usual = usualBytes(past.group(part).runsFor(KeyRange.of(part.uuid())));
            if (usual > 0) {
                documentBytes.put(part, usual);
            }
        });
    }

    /**
     * A collection that is newer than the image lies in the log, though its keys may fall within some small run of the
     * image. So each run counts by its bytes.
     */
    static long usualBytes(List<RunRef> runs) {
        double weighted = runs.stream()
                .mapToDouble(run -> (double) run.rawBytes() * run.rawBytes() / run.versions())
                .sum();
        return Math.round(weighted / Math.max(1, RunRef.rawBytes(runs)));
    }

    Amount of(Part part) {
        long size = bytes.getOrDefault(part, 0L);
        return new Amount(size / documentBytes(part), size);
    }

    Amount ofDocuments(Part part, long documents) {
        return new Amount(documents, documents * documentBytes(part));
    }

    private long documentBytes(Part part) {
        return documentBytes.getOrDefault(part, USUAL_DOCUMENT_BYTES);
    }
}
