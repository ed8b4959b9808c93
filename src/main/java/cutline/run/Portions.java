package cutline.run;

import static java.util.Objects.requireNonNull;

import cutline.base.Parallel;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one collection into large portions of about equal size, before any of it is read. A run that lies within about one portion
 * is known well enough from its manifest. Of the others it reads a few indexes, two for each portion's worth of them.
 * The same runs give the same portions.
 */
public final class Portions {
    /** Runs that overlap very much are opened anew for each portion, so it must take a fair amount from each. */
    private static final int LANES_IN_USUAL_PORTION = 128;

    private static final int OPENED_A_PORTION = 2;
    private static final int SAMPLES_A_RUN = 32;
    private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

    private final KeyRange range;
    private final List<Held> runs;
    private final long bytesEach;

    /** Both numbers are estimates. */
    public record Portion(KeyRange range, long bytes, long documents) {}

    /** @param documentsAByte at most that of its source's largest lane, as the log's small versions are mostly updates */
    private record Held(RunRef run, SourceRuns source, double documentsAByte) {
        long bytes() {
            return Math.max(run.rawBytes(), run.indexOffset());
        }

        boolean isInside(Key key) {
            return key.collection().equals(source.collection());
        }
    }

    /**
     * So much lies at about that key.
     *
     * @param runEnd set if it stands for a whole run
     */
    private record Weight(
            Key key,
            double bytes,
            double documents,
            @Nullable Key runEnd) {}

    private Portions(KeyRange range, List<SourceRuns> sources, long usualBytes) {
        this.range = range;
        this.runs = new ArrayList<>();
        long lanes = 0;
        for (SourceRuns source : sources) {
            KeyRange whole = KeyRange.of(source.collection());
            List<Lane> arranged = Lane.arrange(source.runs().stream()
                    .filter(run -> whole.overlaps(run.firstKey(), run.lastKey()))
                    .toList());
            lanes += arranged.size();
            double usual =
                    arranged.isEmpty() ? 0 : versionsAByte(arranged.getFirst().runs());
            for (int lane = 0; lane < arranged.size(); lane++) {
                for (RunRef run : arranged.get(lane).runs()) {
                    double own = versionsAByte(List.of(run));
                    runs.add(new Held(run, source, lane == 0 ? own : Math.min(own, usual)));
                }
            }
        }
        runs.sort(Comparator.comparing((Held held) -> firstKey(held))
                .thenComparing(held -> held.run().object()));
        this.bytesEach = Math.max(usualBytes, usualBytes * lanes / LANES_IN_USUAL_PORTION);
    }

    /**
     * At least one, in key order. They cover the collection.
     *
     * @param sources its own runs, and those of its fills
     * @param bytes how much of them is the collection's
     */
    public static List<Portion> of(UUID collection, List<SourceRuns> sources, long bytes, long usualBytes) {
        return new Portions(KeyRange.of(collection), sources, usualBytes).cut(bytes);
    }

    private List<Portion> cut(long bytes) {
        long count = Math.ceilDiv(bytes, bytesEach);
        List<Weight> weights =
                count > 1 ? weights() : runs.stream().map(this::atFirstKey).toList();
        double total = weights.stream().mapToDouble(Weight::bytes).sum();
        double scale = total == 0 ? 0 : (double) bytes / total;
        List<Portion> portions = new ArrayList<>();
        Key from = range.from();
        double held = 0;
        double documents = 0;
        double passed = 0;
        Key runEnd = range.from();
        for (Weight weight : weights) {
            boolean isDue = (passed + weight.bytes() / 2) * (double) count > total * (portions.size() + 1);
            // A cut inside a run that was weighed whole would count its documents on the wrong side.
            boolean isClear = weight.runEnd() != null || weight.key().compareTo(runEnd) > 0;
            if (weight.runEnd() != null && weight.runEnd().compareTo(runEnd) > 0) {
                runEnd = weight.runEnd();
            }
            if (isDue
                    && isClear
                    && held > 0
                    && portions.size() < count - 1
                    && weight.key().compareTo(from) > 0) {
                portions.add(new Portion(
                        new KeyRange(from, weight.key()), (long) (held * scale), (long) (documents * scale)));
                from = weight.key();
                held = 0;
                documents = 0;
            }
            passed += weight.bytes();
            held += weight.bytes();
            documents += weight.documents();
        }
        long rest = bytes - portions.stream().mapToLong(Portion::bytes).sum();
        portions.add(new Portion(new KeyRange(from, range.to()), rest, (long) (documents * scale)));
        return portions;
    }

    /** In key order. */
    private List<Weight> weights() {
        // The bytes of the runs that start before each key.
        NavigableMap<Key, Long> before = new TreeMap<>();
        long all = 0;
        for (Held held : runs) {
            before.putIfAbsent(firstKey(held), all);
            all += held.bytes();
        }
        List<Weight> weights = new ArrayList<>();
        List<Held> wide = new ArrayList<>();
        for (Held held : runs) {
            if (held.isInside(held.run().firstKey()) && held.isInside(held.run().lastKey())) {
                Map.Entry<Key, Long> after =
                        before.higherEntry(inRange(held.run().lastKey()));
                // With random ids every run starts near the first key, so one that no other follows may be of any
                // width.
                if (after != null && after.getValue() - requireNonNull(before.get(firstKey(held))) <= bytesEach) {
                    weights.add(atFirstKey(held));
                    continue;
                }
            }
            wide.add(held);
        }
        weights.addAll(sampled(wide));
        weights.sort(Comparator.comparing(Weight::key));
        return weights;
    }

    /** Each run that it opens stands for an equal share of them. A fixed step could meet every layer at the same place. */
    private List<Weight> sampled(List<Held> wide) {
        NavigableMap<Long, Held> byOffset = new TreeMap<>();
        long bytes = 0;
        for (Held held : wide) {
            byOffset.put(bytes, held);
            bytes += held.bytes();
        }
        long count = Math.ceilDiv(OPENED_A_PORTION * bytes, bytesEach);
        double share = (double) bytes / (double) count;
        // By the offsets of their runs, so that each of those is opened once.
        Map<Long, List<Double>> phases = new TreeMap<>();
        for (long number = 0; number < count; number++) {
            double phase = (double) number * GOLDEN_RATIO % 1;
            long offset = requireNonNull(byOffset.floorKey((long) (((double) number + phase) * share)));
            phases.computeIfAbsent(offset, _ -> new ArrayList<>()).add(phase);
        }
        return Parallel.flatMap(
                        ObjectStore.SIDE_BY_SIDE_CALLS,
                        phases.entrySet(),
                        each -> spread(requireNonNull(byOffset.get(each.getKey())), share, each.getValue()))
                .toList();
    }

    /** {@code bytes} for each of {@code phases}. */
    private List<Weight> spread(Held held, double bytes, List<Double> phases) {
        List<Key> keys = held.source().reader().lastKeysOfBlocks(held.run());
        double each = bytes / SAMPLES_A_RUN;
        return phases.stream()
                .flatMap(phase -> IntStream.range(0, SAMPLES_A_RUN)
                        .mapToObj(sample -> keys.get((int) ((sample + phase) * keys.size() / SAMPLES_A_RUN))))
                .filter(held::isInside)
                .map(key -> new Weight(inRange(key), each, each * held.documentsAByte(), null))
                .toList();
    }

    private Weight atFirstKey(Held held) {
        return new Weight(
                firstKey(held),
                (double) held.bytes(),
                (double) held.bytes() * held.documentsAByte(),
                inRange(held.run().lastKey()));
    }

    private Key firstKey(Held held) {
        return held.isInside(held.run().firstKey()) ? inRange(held.run().firstKey()) : range.from();
    }

    private Key inRange(Key key) {
        return key.in(range.from().collection());
    }

    private static double versionsAByte(List<RunRef> runs) {
        return (double) runs.stream().mapToLong(RunRef::versions).sum()
                / (double) runs.stream()
                        .mapToLong(run -> Math.max(1, Math.max(run.rawBytes(), run.indexOffset())))
                        .sum();
    }
}
