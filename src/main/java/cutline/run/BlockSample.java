package cutline.run;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multiset;
import cutline.base.Parallel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/**
 * Picks a few blocks that stand for all that some collections have stored. Every byte is as likely to be picked as any
 * other, so it does not matter how many collections, shards and layers share them. A pick reads one index and one block.
 *
 * @param <T> what the caller calls a collection
 */
public final class BlockSample<T> {
    private static final int READS_AT_ONCE = 12;
    private static final int LARGE_BLOCK_BYTES = 4 * Block.TARGET_BYTES;
    /** Once this much has been read in large blocks, no more of those are. */
    private static final long MOST_IN_LARGE_BLOCKS = 2 << 20;

    /** Runs that also hold other collections count whole, unopened, if they are no more than this share of all. */
    private static final double NEGLIGIBLE = 0.1;

    private final List<Weighed<T>> runs;

    /** @param versions those of its collection in the key's block; none if that was too large to read */
    public record Spot<T>(T owner, Key key, List<Version> versions) {}

    private record Shared<T>(RunFetcher fetcher, RunRef run, Map<UUID, T> owners) {
        boolean isOwn() {
            return isOwn(run.firstKey()) && isOwn(run.lastKey());
        }

        private boolean isOwn(Key key) {
            return key.isMadeUp() ? !run.lastKey().isMadeUp() : owners.containsKey(key.collection());
        }

        List<Integer> blockNumbers(RunIndex index) {
            return Selection.ofRanges(owners.keySet().stream()
                            .map(KeyRange::of)
                            .sorted(Comparator.comparing(KeyRange::from))
                            .toList())
                    .blockNumbers(index);
        }

        long bytesByIndex() {
            RunIndex index = fetcher.indexForRanges(run);
            return blockNumbers(index).stream()
                    .mapToLong(number -> index.blocks().get(number).rawBytes())
                    .sum();
        }
    }

    /** @param narrowed whether {@code bytes} are only those of the blocks that may hold its owners */
    private record Weighed<T>(Shared<T> shared, long bytes, boolean narrowed) {}

    /** @param fraction how far into the item, from 0 to 1 */
    private record Place<I>(I item, double fraction) {}

    public BlockSample(Map<T, List<SourceRuns>> collections) {
        List<Shared<T>> all = distinct(collections);
        ToLongFunction<Shared<T>> whole = each -> Sizing.rawBytes(each.run());
        boolean narrow =
                all.stream().filter(each -> !each.isOwn()).mapToLong(whole).sum()
                        > NEGLIGIBLE * all.stream().mapToLong(whole).sum();
        List<Weighed<T>> weighed = new ArrayList<>(Parallel.map(
                READS_AT_ONCE,
                all.stream().filter(each -> narrow && !each.isOwn()).toList(),
                each -> new Weighed<>(each, each.bytesByIndex(), true)));
        all.stream()
                .filter(each -> !narrow || each.isOwn())
                .forEach(each -> weighed.add(new Weighed<>(each, whole.applyAsLong(each), false)));
        weighed.sort(Comparator.comparing(each -> each.shared().run().firstKey()));
        this.runs = weighed;
    }

    /** About how many bytes the collections have stored, before compression, with all that is dead or superseded. */
    public long bytes() {
        return runs.stream().mapToLong(Weighed::bytes).sum();
    }

    /** Each stands for an equal share of the {@link #bytes}. One is empty if that turns out to be another collection's. */
    public List<Optional<Spot<T>>> spots(int count) {
        List<Place<Weighed<T>>> places = new ArrayList<>();
        for (int place = 0; place < count && bytes() > 0; place++) {
            places.add(at(runs, Weighed::bytes, (place + 0.5) / count));
        }
        AtomicLong inLargeBlocks = new AtomicLong();
        return Parallel.map(READS_AT_ONCE, places, place -> read(place, inLargeBlocks));
    }

    private Optional<Spot<T>> read(Place<Weighed<T>> place, AtomicLong inLargeBlocks) {
        Shared<T> shared = place.item().shared();
        RunIndex index = shared.fetcher().indexForRanges(shared.run());
        List<Integer> numbers = place.item().narrowed()
                ? shared.blockNumbers(index)
                : Selection.ofRanges(List.of(KeyRange.ALL)).blockNumbers(index);
        Place<Integer> inRun = at(numbers, number -> index.blocks().get(number).rawBytes(), place.fraction());
        Block block = index.blocks().get(inRun.item());
        if (block.rawBytes() > LARGE_BLOCK_BYTES && inLargeBlocks.getAndAdd(block.rawBytes()) > MOST_IN_LARGE_BLOCKS) {
            return spot(shared, index.lastKeys().get(inRun.item()), List.of());
        }
        byte[] bytes = shared.fetcher().read(shared.run(), new Extent(List.of(block)));
        List<Version> versions = ImmutableList.copyOf(block.read(shared.run().object(), bytes, block.offset()));
        Key key = at(versions, version -> version.body().length + 1, inRun.fraction())
                .item()
                .key();
        return spot(shared, key, versions);
    }

    private Optional<Spot<T>> spot(Shared<T> shared, Key key, List<Version> versions) {
        return Optional.ofNullable(shared.owners().get(key.collection()))
                .map(owner -> new Spot<>(
                        owner,
                        key,
                        versions.stream()
                                .filter(version -> version.key().sameCollection(key))
                                .toList()));
    }

    /** A run that several collections share counts once, unless they were filled from one source in it. */
    private static <T> List<Shared<T>> distinct(Map<T, List<SourceRuns>> collections) {
        Map<List<Object>, Shared<T>> byName = new LinkedHashMap<>();
        Multiset<List<Object>> uses = HashMultiset.create();
        collections.forEach((owner, sources) -> {
            for (SourceRuns source : sources) {
                for (RunRef run : source.runs()) {
                    int earlierUses = uses.add(List.of(run.object(), source.collection()), 1);
                    byName.computeIfAbsent(
                                    List.of(run.object(), earlierUses),
                                    _ -> new Shared<>(source.reader().fetcher(), run, new HashMap<>()))
                            .owners()
                            .put(source.collection(), owner);
                }
            }
        });
        return List.copyOf(byName.values());
    }

    /** The item that lies {@code fraction} of the way through the bytes of all. */
    private static <I> Place<I> at(List<I> items, ToLongFunction<I> bytes, double fraction) {
        double left = fraction * items.stream().mapToLong(bytes).sum();
        for (I item : items) {
            long size = bytes.applyAsLong(item);
            if (left < size) {
                return new Place<>(item, left / size);
            }
            left -= size;
        }
        return new Place<>(items.getLast(), 1);
    }
}
