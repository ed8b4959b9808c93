package cutline.image;

import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.Link;
import cutline.run.Key;
import cutline.run.RunRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/** The sum of an image's committed chunks. */
final class Committed {
    private static final int LINKS_AT_ONCE = 1024;

    private final List<RunRef> runs = new ArrayList<>();
    private final List<RunRef> keyRuns = new ArrayList<>();
    private final Map<UUID, Map<Integer, RemainingIdRange>> ranges = new HashMap<>();
    private ClusterTime time = ClusterTime.MIN;
    private long rawBytes;
    private long versions;

    static Committed read(Chain<ImageState, Chunk> chain, Link<ImageState, Chunk> tail, Runnable progressed) {
        Committed committed = new Committed();
        for (long first = tail.state().firstLink(); first <= tail.index(); first += LINKS_AT_ONCE) {
            long last = first + LINKS_AT_ONCE - 1;
            chain.between(first, last < tail.index() ? chain.link(last) : tail)
                    .forEach(link -> link.entries().forEach(committed::add));
            progressed.run();
        }
        return committed;
    }

    synchronized void add(Chunk chunk) {
        time = time.max(chunk.time());
        for (RunRef run : chunk.runs()) {
            runs.add(run);
            rawBytes += run.rawBytes();
            versions += run.versions();
        }
        keyRuns.addAll(Objects.requireNonNullElse(chunk.keys(), chunk.runs()));
        for (RemainingIdRange range : chunk.ranges()) {
            ranges.computeIfAbsent(range.collection(), _ -> new TreeMap<>()).put(range.number(), range);
        }
    }

    synchronized List<RunRef> runs() {
        return List.copyOf(runs);
    }

    /** The runs that hold this collection and no other. */
    synchronized List<RunRef> runsOf(UUID collection) {
        return onlyOf(collection, runs);
    }

    /** The smallest runs that have the keys of {@link #runsOf}. */
    synchronized List<RunRef> keysOf(UUID collection) {
        return onlyOf(collection, keyRuns);
    }

    private static List<RunRef> onlyOf(UUID collection, List<RunRef> runs) {
        return runs.stream()
                .filter(run -> run.firstKey().collection().equals(collection)
                        && run.lastKey().collection().equals(collection))
                .toList();
    }

    /** Empty for a collection that is untouched, or partly copied in storage order. */
    synchronized List<RemainingIdRange> rangesOf(UUID collection) {
        return List.copyOf(ranges.getOrDefault(collection, Map.of()).values());
    }

    synchronized ClusterTime time() {
        return time;
    }

    synchronized long rawBytes() {
        return rawBytes;
    }

    /** The same, without the catalog. */
    synchronized long documentBytes() {
        return rawBytes
                - runsOf(Key.CATALOG).stream().mapToLong(RunRef::rawBytes).sum();
    }

    synchronized long versions() {
        return versions;
    }
}
