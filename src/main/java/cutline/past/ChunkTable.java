package cutline.past;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.past.CollectionAt.Chunk;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonType;

/**
 * One collection's chunks, in order and covering every key once. There may be 300,000, so each is kept as the bytes of its
 * lower bound and is decoded only when asked for. Immutable.
 */
public final class ChunkTable extends AbstractList<Chunk> implements RandomAccess {
    /** One more than there are chunks. */
    private final byte[][] bounds;
    /** Where each chunk starts, as {@link ShardKey} places it. */
    private final byte[][] starts;

    private final String[] shards;

    /** The highest {@code lastmod} of each shard's chunks. */
    private final Map<String, Long> versions;

    private ChunkTable(byte[][] bounds, byte[][] starts, String[] shards, Map<String, Long> versions) {
        this.bounds = bounds;
        this.starts = starts;
        this.shards = shards;
        this.versions = versions;
    }

    /** Collects one collection's documents of {@code config.chunks}, in any order. */
    public static final class Builder {
        private final List<Row> rows = new ArrayList<>();
        private final Map<String, String> names = new HashMap<>();
        private final Map<String, Long> versions = new HashMap<>();

        private record Row(byte[] start, byte[] min, byte[] max, String shard) {}

        public void add(RawDocument chunk) {
            RawDocument min = chunk.require("min").document();
            rows.add(new Row(
                    ShardKey.ofBound(min),
                    min.copy(),
                    chunk.require("max").document().copy(),
                    names.computeIfAbsent(chunk.require("shard").string(), String::intern)));
            versions.merge(rows.getLast().shard(), chunk.require("lastmod").longValue(), Math::max);
        }

        /** Empty unless they cover every key once, as a hole would lose documents in silence. */
        public Optional<ChunkTable> build() {
            rows.sort(Comparator.comparing(Row::start, Arrays::compareUnsigned));
            boolean whole = !rows.isEmpty()
                    && isAll(rows.getFirst().min(), BsonType.MIN_KEY)
                    && isAll(rows.getLast().max(), BsonType.MAX_KEY)
                    && IntStream.range(1, rows.size()).allMatch(i -> meet(rows.get(i - 1), rows.get(i)));
            if (!whole) {
                return Optional.empty();
            }
            byte[][] bounds = Arrays.copyOf(rows.stream().map(Row::min).toArray(byte[][]::new), rows.size() + 1);
            bounds[rows.size()] = rows.getLast().max();
            return Optional.of(new ChunkTable(
                    bounds,
                    rows.stream().map(Row::start).toArray(byte[][]::new),
                    rows.stream().map(Row::shard).toArray(String[]::new),
                    Map.copyOf(versions)));
        }

        private static boolean meet(Row first, Row next) {
            return Arrays.equals(first.max(), next.min())
                    || Arrays.equals(ShardKey.ofBound(RawDocument.of(first.max())), next.start());
        }

        private static boolean isAll(byte[] bound, BsonType type) {
            for (Field field : RawDocument.of(bound)) {
                if (field.type() != type) {
                    return false;
                }
            }
            return true;
        }
    }

    @Override
    public Chunk get(int index) {
        return new Chunk(
                RawDocument.of(bounds[index]).decode(),
                RawDocument.of(bounds[index + 1]).decode(),
                shards[index]);
    }

    @Override
    public int size() {
        return shards.length;
    }

    /** The highest {@code lastmod}. Every split, merge and move raises it. */
    public long version() {
        return Collections.max(versions.values());
    }

    /** A move raises the version of one of the chunks that the donor keeps, so that routers notice. Not for a {@link #placed} table. */
    public boolean mayHaveLostChunks(String shard, ChunkTable earlier) {
        return versions.getOrDefault(shard, Long.MAX_VALUE) > earlier.version();
    }

    /** Those that own any chunk, in the order of their first. */
    public List<String> shards() {
        return Arrays.stream(shards).distinct().toList();
    }

    /** Only lower bounds are compared, since the last chunk also takes a key that is all MaxKey. */
    public String shardOf(byte[] shardKey) {
        return shards[placeOf(shardKey)];
    }

    /** Those that own any key from {@code low} through {@code high}. Either may be only the start of a key. */
    public Set<String> shardsBetween(byte[] low, byte[] high) {
        return IntStream.rangeClosed(placeOf(low), placeOf(high))
                .mapToObj(place -> shards[place])
                .collect(Collectors.toSet());
    }

    private int placeOf(byte[] shardKey) {
        int found = Arrays.binarySearch(starts, shardKey, Arrays::compareUnsigned);
        return found >= 0 ? found : Math.max(0, -found - 2);
    }

    /** The same keys on other shards, with neighbours on one shard joined. */
    public ChunkTable placed(UnaryOperator<String> target) {
        Map<String, String> targets = new HashMap<>();
        String[] moved = Arrays.stream(shards)
                .map(shard -> targets.computeIfAbsent(shard, target))
                .toArray(String[]::new);
        int[] firsts = IntStream.rangeClosed(0, size())
                .filter(i -> i == 0 || i == size() || !moved[i].equals(moved[i - 1]))
                .toArray();
        int count = firsts.length - 1;
        return new ChunkTable(
                Arrays.stream(firsts).mapToObj(i -> bounds[i]).toArray(byte[][]::new),
                Arrays.stream(firsts, 0, count).mapToObj(i -> starts[i]).toArray(byte[][]::new),
                Arrays.stream(firsts, 0, count).mapToObj(i -> moved[i]).toArray(String[]::new),
                versions);
    }

    /** For each shard, the others that own any of its keys in {@code later}. Splits and merges make no difference. */
    public SetMultimap<String, String> movesTo(ChunkTable later) {
        SetMultimap<String, String> moves = HashMultimap.create();
        int here = 0;
        int there = 0;
        while (here < size()) {
            if (!shards[here].equals(later.shards[there])) {
                moves.put(shards[here], later.shards[there]);
            }
            int order = compareEnds(here, later, there);
            here += order <= 0 ? 1 : 0;
            there += order >= 0 ? 1 : 0;
        }
        return moves;
    }

    private int compareEnds(int here, ChunkTable other, int there) {
        boolean lastHere = here == size() - 1;
        boolean lastThere = there == other.size() - 1;
        return lastHere || lastThere
                ? Boolean.compare(lastHere, lastThere)
                : Arrays.compareUnsigned(starts[here + 1], other.starts[there + 1]);
    }
}
