package cutline.diff;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.fold.Fold;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.CollectionAt.Sharding;
import cutline.run.Cursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonType;

/** Which shard owned a document of one collection, at any time in a span: a routing table, and the moves since. */
final class Owners {
    private static final byte[] NO_KEY = {};

    private final NavigableMap<ClusterTime, Routes> layouts = new TreeMap<>();
    private final NavigableMap<ClusterTime, Optional<ShardKey>> shardKeys = new TreeMap<>();
    private final Set<String> shards = new TreeSet<>();
    private final MutableGraph<String> moves =
            GraphBuilder.undirected().allowsSelfLoops(true).build();
    private final Map<String, Set<String>> connected;
    private final Supplier<Reshards> reshards;

    /** The owners from a time at which the whole table was read. */
    private interface Routes {
        String shardOf(byte[] document, ClusterTime time);
    }

    /** A document of {@code config.chunks}, as it stood from {@code time} on. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Assignment(ClusterTime time, byte[] min, byte[] max, String shard) {}

    /** {@code layouts} has the collection at the span's start, and whenever its shard key or its only shard changed. */
    Owners(SortedMap<ClusterTime, CollectionAt> layouts, ClusterTime end, GroupLog config) {
        layouts.forEach((time, collection) -> shardKeys.put(
                time,
                Optional.ofNullable(collection.sharding())
                        .map(Sharding::key)
                        .filter(key -> !key.keySet().equals(Set.of("_id")))
                        .map(ShardKey::of)));
        boolean sharded = layouts.values().stream().anyMatch(collection -> collection.sharding() != null);
        List<Assignment> assignments =
                sharded ? assignments(layouts.firstEntry().getValue().uuid(), config) : List.of();
        ClusterTime through = end;
        for (Map.Entry<ClusterTime, CollectionAt> layout : layouts.reversed().entrySet()) {
            Span span = new Span(layout.getKey().next(), through);
            this.layouts.put(
                    layout.getKey(),
                    routes(layout.getValue(), assignments.stream().filter(each -> span.contains(each.time()))));
            through = layout.getKey().previous();
        }
        if (layouts.size() > 1) {
            shards.forEach(shard -> moves.putEdge(shard, shards.iterator().next()));
        }
        this.connected = Maps.toMap(moves.nodes(), shard -> Graphs.reachableNodes(moves, shard));
        Map.Entry<ClusterTime, CollectionAt> first = layouts.firstEntry();
        this.reshards = Suppliers.memoize(() -> new Reshards(first.getKey(), first.getValue(), config));
    }

    String shardOf(byte[] document, ClusterTime time) {
        return layouts.floorEntry(time).getValue().shardOf(document, time);
    }

    /** Under the shard key of that time. It is empty where the id alone says which document it is. */
    ByteBuffer shardKeyOf(byte[] document, ClusterTime time) {
        return ByteBuffer.wrap(shardKeys
                .floorEntry(time)
                .getValue()
                .map(key -> key.ofDocument(document))
                .orElse(NO_KEY));
    }

    Reshards reshards() {
        return reshards.get();
    }

    /** Whether two shards could hold one id at any time. */
    boolean canShareIds() {
        return shardKeys.values().stream().anyMatch(Optional::isPresent);
    }

    /** Those that owned any of it at any time. */
    Set<String> shards() {
        return shards;
    }

    boolean hasMoves() {
        return !connected.isEmpty();
    }

    /** Itself, and the shards that a range can have passed from or to, also by way of others. */
    Set<String> connectedTo(String shard) {
        return connected.getOrDefault(shard, Set.of(shard));
    }

    private Routes routes(CollectionAt collection, Stream<Assignment> later) {
        collection.parts().stream().map(Part::shard).forEach(shards::add);
        Sharding sharding = collection.sharding();
        if (sharding == null) {
            return (_, _) -> collection.parts().getFirst().shard();
        }
        MovingRanges ranges = new MovingRanges(sharding.chunks());
        later.forEach(chunk -> {
            String donor = ranges.shardOf(chunk.min(), chunk.time());
            if (!donor.equals(chunk.shard())) {
                ranges.move(chunk.min(), chunk.max(), chunk.shard(), chunk.time());
                shards.add(chunk.shard());
                moves.putEdge(donor, chunk.shard());
            }
        });
        ShardKey key = ShardKey.of(sharding.key());
        return (document, time) -> ranges.shardOf(key.ofDocument(document), time);
    }

    /** Oldest first. A merge's deletes say nothing, as the chunk that stays is written with them. */
    private static List<Assignment> assignments(UUID collection, GroupLog config) {
        List<Assignment> assignments = new ArrayList<>();
        for (UUID table : config.named(Set.of("config.chunks"))) {
            try (Cursor<Fold.State> states = config.states(table)) {
                states.forEachRemaining(state -> {
                    byte[] bytes = state.document();
                    if (bytes != null
                            && RawDocument.of(bytes).require("uuid").uuid().equals(collection)) {
                        assignments.add(assignment(state.cause().time(), RawDocument.of(bytes)));
                    }
                });
            }
        }
        assignments.sort(Comparator.comparing(Assignment::time));
        return assignments;
    }

    private static Assignment assignment(ClusterTime time, RawDocument chunk) {
        RawDocument max = chunk.require("max").document();
        byte[] end = ShardKey.ofBound(max);
        // The last chunk also takes a key that is all MaxKey.
        boolean last = Iterables.all(max, field -> field.type() == BsonType.MAX_KEY);
        return new Assignment(
                time,
                ShardKey.ofBound(chunk.require("min").document()),
                last ? Arrays.copyOf(end, end.length + 1) : end,
                chunk.require("shard").string().intern());
    }
}
