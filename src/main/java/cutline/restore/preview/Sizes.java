package cutline.restore.preview;

import static java.util.Objects.requireNonNull;

import cutline.archive.ArchiveView;
import cutline.archive.RunSet;
import cutline.base.Parallel;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt.Part;
import cutline.restore.plan.Blueprint;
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

    Sizes(ArchiveView view, Blueprint blueprint) {
        ClusterAt past = blueprint.past();
        Map<String, RunSet> bases = new ConcurrentHashMap<>();
        Parallel.forEach(
                READS_AT_ONCE,
                view.groupsAt(past.time()),
                group -> bases.put(
                        group.group().shard(), group.sourcesAt(past.time()).base()));
        List<Part> parts = blueprint.collections().stream()
                .flatMap(collection -> collection.source().parts().stream())
                .toList();
        Parallel.forEach(READS_AT_ONCE, parts, part -> {
            bytes.put(part, past.estimateBytes(part));
            List<RunRef> runs = requireNonNull(bases.get(part.shard())).in(KeyRange.of(part.uuid()));
            long versions = runs.stream().mapToLong(RunRef::versions).sum();
            if (versions > 0) {
                documentBytes.put(part, Math.max(1, RunRef.rawBytes(runs) / versions));
            }
        });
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
