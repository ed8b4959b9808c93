package cutline.restore.preview;

import com.google.common.collect.Lists;
import cutline.archive.RunSet;
import cutline.past.GroupAt;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Picks a few narrow pieces that stand for a key range. Ids often follow time, so they are spread over it. */
record RangeSampler(
        Function<KeyRange, List<RunRef>> runs,
        ToLongFunction<KeyRange> bytes,
        BiFunction<KeyRange, Long, List<Key>> splitPoints) {
    /** Roughly how many runs' indexes one sample reads. A place needs one of each layer. */
    private static final int RUNS_OPENED = 256;

    private static final int STARTS_IN_A_STRETCH = 16;

    /** @param weight for how many like it the piece stands */
    record Piece(KeyRange range, double weight) {}

    static RangeSampler of(GroupAt group) {
        return new RangeSampler(group::runsFor, group::estimateBytes, group::splitPoints);
    }

    static RangeSampler of(RunSet runs, RunReader reader) {
        return new RangeSampler(
                runs::in,
                range -> reader.estimateBytes(runs.in(range), range),
                (range, each) -> reader.splitPoints(runs.in(range), range, each));
    }

    /** Where to sample, from the manifests alone: all of {@code whole} if it has few runs, or else short stretches of it. */
    List<KeyRange> stretches(KeyRange whole, int places) {
        List<RunRef> all = runs.apply(whole);
        int layers = RunRef.overlap(all);
        if (all.size() <= RUNS_OPENED + layers) {
            return List.of(whole);
        }
        // The runs of a collection that was restored as files have its source's keys.
        List<Key> starts = all.stream()
                .filter(run -> run.firstKey().sameCollection(run.lastKey()) || whole.contains(run.firstKey()))
                .map(run -> whole.onlyCollection().map(run.firstKey()::in).orElse(run.firstKey()))
                .filter(key -> whole.contains(key) && !key.equals(whole.from()))
                .distinct()
                .sorted()
                .toList();
        List<Key> cuts = Lists.transform(
                Lists.partition(starts, STARTS_IN_A_STRETCH),
                some -> some.getFirst().next());
        return spread(whole.cutAt(cuts), Math.clamp(RUNS_OPENED / (layers + STARTS_IN_A_STRETCH), 1, places));
    }

    /** About {@code places} pieces of {@code stretches}, with {@code sampleBytes} in all, that together stand for {@code totalBytes}. */
    List<Piece> pieces(List<KeyRange> stretches, int places, long sampleBytes, long totalBytes) {
        int inEach = Math.max(1, places / stretches.size());
        long pieceBytes = Math.max(1, sampleBytes / inEach / stretches.size());
        double scale = (double) totalBytes
                / Math.max(1, stretches.stream().mapToLong(this::bytesWithin).sum());
        List<Piece> sample = new ArrayList<>();
        for (KeyRange stretch : stretches) {
            List<KeyRange> all = stretch.cutAt(splitPoints.apply(stretch, pieceBytes));
            List<KeyRange> chosen = spread(all, inEach);
            chosen.forEach(piece -> sample.add(new Piece(piece, scale * all.size() / chosen.size())));
        }
        return sample;
    }

    /** An estimate takes in the whole of each block that a cut goes through, and half of those lie outside. */
    private long bytesWithin(KeyRange stretch) {
        long all = bytes.applyAsLong(stretch);
        long cut = Stream.concat(Stream.of(stretch.from()), Stream.ofNullable(stretch.to()))
                .filter(end -> !end.equals(Key.first(end.collection())))
                .mapToLong(end -> bytes.applyAsLong(new KeyRange(end, end.next())))
                .sum();
        return all > cut / 2 ? all - cut / 2 : all;
    }

    /** The middle one of each of {@code most} equal shares. */
    static <T> List<T> spread(List<T> all, int most) {
        return all.size() <= most
                ? all
                : IntStream.range(0, most)
                        .mapToObj(share -> all.get((int) ((share + 0.5) * all.size() / most)))
                        .toList();
    }
}
