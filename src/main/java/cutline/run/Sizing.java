package cutline.run;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import cutline.base.Parallel;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Works out from manifests and indexes alone how much of some runs lies in a range, and where to cut it. */
final class Sizing {
    private static final int SAMPLES_PER_PIECE = 32;
    private static final int MAX_SAMPLES = 200_000;

    /** The indexes of fewer runs are soon read, and give better cuts. */
    private static final int MANY_RUNS = 256;

    private final RunFetcher fetcher;
    private final KeyRange range;
    private final Selection selection;
    private final List<RunRef> runs;

    Sizing(RunFetcher fetcher, List<RunRef> runs, KeyRange range) {
        this.fetcher = fetcher;
        this.range = range;
        this.selection = Selection.ofRanges(List.of(range));
        this.runs = runs.stream().filter(selection::overlaps).toList();
    }

    long bytes() {
        long inside =
                runs.stream().filter(this::isInside).mapToLong(Sizing::rawBytes).sum();
        List<Long> parts = fromIndexes(
                runs.stream().filter(run -> !isInside(run)).toList(),
                index -> selection.blocks(index).stream()
                        .mapToLong(Block::rawBytes)
                        .sum());
        return inside + parts.stream().mapToLong(Long::longValue).sum();
    }

    List<Key> splitPoints(long pieceBytes) {
        long total = bytes();
        if (total <= pieceBytes) {
            return List.of();
        }
        long step = Math.max(1, Math.max(pieceBytes / SAMPLES_PER_PIECE, total / MAX_SAMPLES));
        // A cut passes through one run of each lane, so it errs by at most half a piece if these stay unopened.
        long unopenedBytes = runs.size() < MANY_RUNS ? 0 : pieceBytes / RunRef.overlap(runs);
        Map<Boolean, List<RunRef>> byStayingUnopened = runs.stream()
                .collect(Collectors.partitioningBy(
                        run -> isInside(run) && run.indexOffset() > 0 && rawBytes(run) <= unopenedBytes));
        List<Key> samples = sampleEnds(byStayingUnopened.getOrDefault(true, List.of()), step);
        fromIndexes(byStayingUnopened.getOrDefault(false, List.of()), index -> sample(index, step))
                .forEach(samples::addAll);
        Collections.sort(samples);
        long pieces = Math.min(samples.size(), Math.ceilDiv(total, pieceBytes));
        List<Key> points = new ArrayList<>();
        for (long piece = 1; piece < pieces; piece++) {
            Key point = samples.get((int) (piece * samples.size() / pieces));
            if (point.compareTo(points.isEmpty() ? range.from() : points.getLast()) > 0) {
                points.add(point);
            }
        }
        return points;
    }

    /** The start of the range, up to where {@code bytes} have ended. A run that may not be opened counts as one block. */
    KeyRange head(long bytes, Predicate<RunRef> mayOpen) {
        Map<Key, Long> ending = new TreeMap<>();
        runs.stream().filter(mayOpen.negate()).forEach(run -> ending.merge(run.lastKey(), rawBytes(run), Long::sum));
        fromIndexes(runs.stream().filter(mayOpen).toList(), index -> firstEnds(index, bytes))
                .forEach(ends -> ends.forEach((key, size) -> ending.merge(key, size, Long::sum)));
        long passed = 0;
        for (Map.Entry<Key, Long> end : ending.entrySet()) {
            passed += end.getValue();
            if (passed > bytes && range.contains(end.getKey())) {
                return new KeyRange(
                        range.from(), Comparators.max(end.getKey(), range.from().next()));
            }
        }
        return range;
    }

    /** The bytes of the range's first blocks, by their last keys. */
    private Map<Key, Long> firstEnds(RunIndex index, long bytes) {
        Map<Key, Long> ends = new TreeMap<>();
        long passed = 0;
        for (int block = index.firstBlockReaching(range.from());
                block < index.blocks().size() && passed <= bytes;
                block++) {
            long size = index.blocks().get(block).rawBytes();
            ends.merge(index.lastKeys().get(block), size, Long::sum);
            passed += size;
        }
        return ends;
    }

    /** One key for every {@code step} bytes, as if half of each run lay at its first key and half at its last. */
    private static List<Key> sampleEnds(List<RunRef> unopened, long step) {
        Map<Key, Long> bytesAt = new TreeMap<>();
        for (RunRef run : unopened) {
            bytesAt.merge(run.firstKey(), rawBytes(run) / 2, Long::sum);
            bytesAt.merge(run.lastKey(), rawBytes(run) / 2, Long::sum);
        }
        List<Key> samples = new ArrayList<>();
        long passed = 0;
        for (Map.Entry<Key, Long> end : bytesAt.entrySet()) {
            for (passed += end.getValue(); passed >= step; passed -= step) {
                samples.add(end.getKey());
            }
        }
        return samples;
    }

    /** One key for every {@code step} bytes. Each run starts at its own phase, so that like runs give unlike keys. */
    private List<Key> sample(RunIndex index, long step) {
        List<Key> samples = new ArrayList<>();
        long passed = Math.floorMod(KeyFilter.hash(index.run().firstKey()), step);
        for (int block = index.firstBlockReaching(range.from());
                block < index.blocks().size();
                block++) {
            Key key = index.lastKeys().get(block);
            if (!range.contains(key)) {
                break;
            }
            for (passed += index.blocks().get(block).rawBytes(); passed >= step; passed -= step) {
                samples.add(key);
            }
        }
        return samples;
    }

    private boolean isInside(RunRef run) {
        return range.contains(run.firstKey()) && range.contains(run.lastKey());
    }

    // A run of deletes has no bodies, but it still has to be read.
    static long rawBytes(RunRef run) {
        return Math.max(run.rawBytes(), run.indexOffset());
    }

    private <T> List<T> fromIndexes(List<RunRef> some, Function<RunIndex, T> measure) {
        List<T> results = new ArrayList<>();
        for (List<RunRef> batch : Lists.partition(some, ObjectStore.SIDE_BY_SIDE_CALLS / 2)) {
            List<Future<T>> measuring = batch.stream()
                    .map(run -> fetcher.ahead(() -> measure.apply(fetcher.indexForRanges(run))))
                    .toList();
            measuring.forEach(result -> results.add(Parallel.await(result)));
        }
        return results;
    }
}
