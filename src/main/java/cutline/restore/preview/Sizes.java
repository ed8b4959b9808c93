package cutline.restore.preview;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import cutline.archive.Group;
import cutline.base.Budget;
import cutline.base.Parallel;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.restore.plan.ShardBytes;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/**
 * About how much each shard held of each collection, from the store's manifests and a bounded number of indexes. In a large
 * cluster a collection is measured on its fullest shards, and taken to have the same share of each other one.
 */
final class Sizes {
    private static final int READS_AT_ONCE = 8;
    private static final long USUAL_DOCUMENT_BYTES = 1000;
    /** An agent forecasts too, and may have the heap for fewer shards' manifests. */
    private static final int SHARDS_MEASURED = Math.clamp(Budget.ofProcess().memoryBytes() / (128 << 20), 1, 4);

    /** Runs that a collection shares with its neighbours are not opened if they are less than this share of it. */
    private static final double NEGLIGIBLE = 0.05;

    private final Map<String, Long> imageBytes = new HashMap<>();
    private final LongAdder listedRawBytes = new LongAdder();
    private final LongAdder listedStoredBytes = new LongAdder();
    private final Map<Part, Long> bytes = new ConcurrentHashMap<>();
    private final Map<Part, Long> documentBytes = new ConcurrentHashMap<>();

    /** @param shared the runs that also hold other collections */
    private record Listed(Part part, long ownBytes, List<RunRef> shared) {}

    Sizes(ClusterAt cluster, List<CollectionAt> collections) {
        cluster.groups().forEach(group -> imageBytes.put(group.shard(), cluster.imageBytes(group.shard())));
        List<Part> parts = collections.stream()
                .flatMap(collection -> measuredOf(collection).stream())
                .toList();
        measure(cluster, Parallel.map(READS_AT_ONCE, parts, part -> list(cluster, part)));
        collections.forEach(this::infer);
    }

    /** The manifests of the shards that are likely to be measured. It only saves time. */
    static void readAhead(ClusterAt cluster) {
        List<String> fullest = cluster.groups().stream()
                .filter(group -> group.role() != Group.Role.CONFIG)
                .map(Group::shard)
                .sorted(Comparator.comparingLong(cluster::imageBytes).reversed())
                .limit(SHARDS_MEASURED)
                .toList();
        Parallel.forEach(SHARDS_MEASURED, fullest, cluster::readAheadOfDocuments);
    }

    /** The fullest shard first. */
    List<Part> measuredOf(CollectionAt collection) {
        boolean large = imageBytes.values().stream().mapToLong(Long::longValue).sum() > ShardBytes.LARGE_CLUSTER_BYTES;
        return collection.parts().stream()
                .sorted(Comparator.comparingLong(this::shardBytes).reversed())
                .limit(large ? SHARDS_MEASURED : Long.MAX_VALUE)
                .toList();
    }

    private Listed list(ClusterAt cluster, Part part) {
        List<RunRef> runs = cluster.group(part).runsFor(KeyRange.of(part.uuid()));
        listedRawBytes.add(RunRef.rawBytes(runs));
        listedStoredBytes.add(RunRef.storedBytes(runs));
        long usual = usualBytes(runs);
        if (usual > 0) {
            documentBytes.put(part, usual);
        }
        Map<Boolean, List<RunRef>> isOwn = runs.stream()
                .collect(Collectors.partitioningBy(run -> run.firstKey().sameCollection(run.lastKey())));
        return new Listed(
                part, RunRef.rawBytes(isOwn.getOrDefault(true, List.of())), isOwn.getOrDefault(false, List.of()));
    }

    private void measure(ClusterAt cluster, List<Listed> all) {
        Multiset<String> sharers = HashMultiset.create();
        all.forEach(listed -> listed.shared().forEach(run -> sharers.add(run.object())));
        ReadBudget budget = new ReadBudget();
        List<Part> opened = new ArrayList<>();
        for (Listed listed :
                all.stream().sorted(Comparator.comparingLong(Listed::ownBytes)).toList()) {
            if (RunRef.rawBytes(listed.shared()) >= NEGLIGIBLE * listed.ownBytes() && budget.mayOpen(listed.shared())) {
                opened.add(listed.part());
            } else {
                bytes.put(
                        listed.part(),
                        listed.ownBytes()
                                + listed.shared().stream()
                                        .mapToLong(run -> run.rawBytes() / Math.max(2, sharers.count(run.object())))
                                        .sum());
            }
        }
        Parallel.forEach(READS_AT_ONCE, opened, part -> bytes.put(part, cluster.estimateBytes(part)));
    }

    private void infer(CollectionAt collection) {
        List<Part> measured = measuredOf(collection);
        double share =
                (double) measured.stream().mapToLong(part -> of(part).bytes()).sum()
                        / measured.stream().mapToLong(this::shardBytes).sum();
        for (Part part : collection.parts()) {
            if (bytes.putIfAbsent(part, Math.round(share * shardBytes(part))) == null) {
                documentBytes.put(part, documentBytes(measured.getFirst()));
            }
        }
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

    Amount of(CollectionAt collection) {
        return collection.parts().stream().map(this::of).reduce(Amount.NONE, Amount::plus);
    }

    Amount of(Part part) {
        long size = bytes.getOrDefault(part, 0L);
        return new Amount(size / documentBytes(part), size);
    }

    /** Of the documents' bytes, that the store holds them in. */
    double storedShare() {
        return (double) listedStoredBytes.sum() / Math.max(1, listedRawBytes.sum());
    }

    Amount ofDocuments(Part part, long documents) {
        return new Amount(documents, documents * documentBytes(part));
    }

    private long documentBytes(Part part) {
        return documentBytes.getOrDefault(part, USUAL_DOCUMENT_BYTES);
    }

    private long shardBytes(Part part) {
        return ofShard(part.shard());
    }

    /** All its collections, when its image was taken. At least 1. */
    long ofShard(String shard) {
        return Math.max(1, imageBytes.getOrDefault(shard, 0L));
    }
}
