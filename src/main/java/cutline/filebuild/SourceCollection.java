package cutline.filebuild;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.filebuild.CollectionRequest.Source;
import cutline.index.IndexSpec;
import cutline.index.RecordKey;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.DocumentSample;
import cutline.run.Key;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A requested collection, found in the backup.
 *
 * @param number its place in the request
 * @param stored null if the request itself holds its documents
 * @param parts those that go to this group
 * @param hasCollatedKeys whether it is clustered by text under a collation. That goes by its first id, as most have one type
 * @param orderedFrom if it is capped, the start of the base that it is read from. Its positions hold only on that base
 */
record SourceCollection(
        int number,
        CollectionRequest request,
        @Nullable CollectionAt stored,
        List<Part> parts,
        long estimatedBytes,
        boolean hasCollatedKeys,
        List<ClusterTime> orderedFrom) {
    private static final int READS_AT_ONCE = 16;

    static List<SourceCollection> allOf(List<CollectionRequest> requests, ClusterAt cluster) {
        Set<List<String>> wanted = requests.stream()
                .flatMap(collection -> Stream.ofNullable(collection.source()))
                .map(source -> List.of(source.db(), source.collection()))
                .collect(Collectors.toSet());
        Map<List<String>, CollectionAt> stored =
                cluster.collections((db, name) -> wanted.contains(List.of(db, name))).stream()
                        .collect(Collectors.toMap(found -> List.of(found.db(), found.name()), found -> found));
        return Parallel.map(
                READS_AT_ONCE,
                IntStream.range(0, requests.size()).boxed().toList(),
                number -> find(number, requests.get(number), stored, cluster));
    }

    /** Whether its table has another order than the store. */
    boolean sortsRecords() {
        return request.keepsInsertionOrder() || hasCollatedKeys || (request.isClustered() && parts.size() > 1);
    }

    /** Where it lies in the store. */
    Key firstKey() {
        return Key.first(stored == null ? Key.CATALOG : stored.uuid());
    }

    private static SourceCollection find(
            int number, CollectionRequest request, Map<List<String>, CollectionAt> all, ClusterAt cluster) {
        Source source = request.source();
        if (source == null) {
            long bytes = request.documents().stream()
                    .mapToLong(document -> RawDocument.of(document).length())
                    .sum();
            return new SourceCollection(number, request, null, List.of(), bytes, false, List.of());
        }
        CollectionAt stored = all.get(List.of(source.db(), source.collection()));
        if (stored == null) {
            throw new Failure("the backup has no " + source.db() + "." + source.collection() + " at " + cluster.time());
        }
        List<Part> parts = stored.parts().stream()
                .filter(part -> source.shards().contains(part.shard()))
                .toList();
        TargetOwnership.require(request, stored, parts);
        return new SourceCollection(
                number,
                request,
                stored,
                parts,
                parts.stream().mapToLong(cluster::estimateBytes).sum(),
                request.isClustered()
                        && !stored.isTimeSeries()
                        && IndexSpec.hasCollation(request.options())
                        && parts.stream()
                                .flatMap(part -> DocumentSample.firstOrAny(cluster, stored, part).stream())
                                .anyMatch(first -> new RecordKey(request.options()).needsServer(first.bytes())),
                request.keepsInsertionOrder()
                        ? parts.stream()
                                .map(part -> cluster.group(part).loggedAfter())
                                .toList()
                        : List.of());
    }
}
