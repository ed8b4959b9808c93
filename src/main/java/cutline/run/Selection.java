package cutline.run;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** The keys that a read wants, and so the runs and blocks that it needs. */
final class Selection {
    /** In order, and apart from each other. */
    private final List<KeyRange> ranges;
    /** For each range, what a run's filter has if the run has any of it. Hashed once, for all the runs. */
    private final List<OptionalLong> hashes;

    private final boolean ofRanges;

    private Selection(List<KeyRange> ranges, List<OptionalLong> hashes, boolean ofRanges) {
        this.ranges = ranges;
        this.hashes = hashes;
        this.ofRanges = ofRanges;
    }

    static Selection ofRanges(List<KeyRange> sorted) {
        return new Selection(
                sorted, sorted.stream().map(KeyFilter::hashOfCollection).toList(), true);
    }

    /** Keys may repeat. */
    static Selection ofKeys(List<Key> sorted) {
        List<Key> keys = sorted.stream().distinct().toList();
        return new Selection(
                keys.stream().map(key -> new KeyRange(key, key.next())).toList(),
                keys.stream().map(key -> OptionalLong.of(KeyFilter.hash(key))).toList(),
                false);
    }

    /** The place of the first of {@code sorted} that ends after {@code key}. */
    static int firstReaching(List<KeyRange> sorted, Key key) {
        int low = 0;
        int high = sorted.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            Key end = sorted.get(middle).to();
            if (end != null && end.compareTo(key) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Whether the run may have any of a piece of one of the {@link #spans}. It keeps the filter's answers, and not the filter. */
    Predicate<KeyRange> passingFilterOf(RunIndex index) {
        if (!ofRanges) {
            return _ -> true;
        }
        int first = firstReaching(ranges, index.run().firstKey());
        Key last = index.run().lastKey();
        BitSet passing = new BitSet();
        for (int i = first; i < ranges.size() && ranges.get(i).from().compareTo(last) <= 0; i++) {
            passing.set(i - first, index.filter().mayContain(hashes.get(i)));
        }
        return piece -> {
            int place = firstReaching(ranges, piece.from());
            return place >= first && passing.get(place - first);
        };
    }

    /** With as much of its filter as this needs. */
    RunIndex indexOf(RunRef run, RunFetcher fetcher) {
        return ofRanges ? fetcher.indexForRanges(run) : fetcher.index(run);
    }

    /** About how many bytes reading this of {@code lanes} fetches, going by the manifests alone. */
    long likelyBytesIn(List<Lane> lanes) {
        long ofPart = (long) Extent.SMALL_GAP_BYTES * ranges.size();
        return lanes.stream()
                .flatMap(lane -> lane.runs().stream())
                .mapToLong(run -> covers(run) ? run.storedBytes() : Math.min(run.storedBytes(), ofPart))
                .sum();
    }

    /** The ranges that are cut into pieces, each on its own. Single keys share theirs. */
    List<KeyRange> spans() {
        return ofRanges || ranges.isEmpty()
                ? ranges
                : List.of(
                        new KeyRange(ranges.getFirst().from(), ranges.getLast().to()));
    }

    /** What is wanted of a piece of one of the {@link #spans}. */
    List<KeyRange> within(KeyRange piece) {
        if (ofRanges) {
            return List.of(piece);
        }
        Key end = piece.to();
        return ranges.subList(
                firstReaching(ranges, piece.from()), end == null ? ranges.size() : firstReaching(ranges, end));
    }

    boolean overlaps(RunRef run) {
        return overlaps(run.firstKey(), run.lastKey());
    }

    /** Whether one of the ranges has every key of {@code run}. */
    boolean covers(RunRef run) {
        int place = firstReaching(ranges, run.lastKey());
        return place < ranges.size() && ranges.get(place).contains(run.firstKey());
    }

    boolean contains(Key key) {
        return overlaps(key, key);
    }

    /** In order. */
    List<Block> blocks(RunIndex index) {
        return blockNumbers(index).stream().map(index.blocks()::get).toList();
    }

    List<Integer> blockNumbers(RunIndex index) {
        List<Integer> numbers = new ArrayList<>();
        int taken = 0;
        Key last = index.run().lastKey();
        for (int i = firstReaching(ranges, index.run().firstKey());
                i < ranges.size() && ranges.get(i).from().compareTo(last) <= 0;
                i++) {
            if (index.filter().mayContain(hashes.get(i))) {
                Key to = ranges.get(i).to();
                int end = to == null ? index.blocks().size() : index.blocksBefore(to);
                for (taken = Math.max(
                                taken, index.firstBlockReaching(ranges.get(i).from()));
                        taken < end;
                        taken++) {
                    numbers.add(taken);
                }
            }
        }
        return numbers;
    }

    private boolean overlaps(Key first, Key last) {
        int place = firstReaching(ranges, first);
        return place < ranges.size() && ranges.get(place).from().compareTo(last) <= 0;
    }
}
