package cutline.restore.preview;

import cutline.archive.ArchiveView;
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
    private final Map<String, List<RunRef>> baseRuns = new ConcurrentHashMap<>();

    Sizes(ArchiveView view, Blueprint blueprint) {
        ClusterAt past = blueprint.past();
        Parallel.forEach(
                READS_AT_ONCE,
                view.groupsAt(past.time()),
                group -> baseRuns.put(
                        group.group().shard(), group.sourcesAt(past.time()).baseRuns()));
        List<Part> parts = blueprint.collections().stream()
                .flatMap(collection -> collection.source().parts().stream())
                .toList();
        Parallel.forEach(READS_AT_ONCE, parts, part -> bytes.put(part, past.estimateBytes(part)));
    }

    Amount of(Part part) {
        long size = bytes.getOrDefault(part, 0L);
        return new Amount(size / documentBytes(part), size);
    }

    Amount ofDocuments(Part part, long documents) {
        return new Amount(documents, documents * documentBytes(part));
    }

    private long documentBytes(Part part) {
        KeyRange range = KeyRange.of(part.uuid());
        List<RunRef> runs = baseRuns.getOrDefault(part.shard(), List.of()).stream()
                .filter(run -> range.overlaps(run.firstKey(), run.lastKey()))
                .toList();
        long versions = runs.stream().mapToLong(RunRef::versions).sum();
        return versions == 0 ? USUAL_DOCUMENT_BYTES : Math.max(1, RunRef.rawBytes(runs) / versions);
    }
}
