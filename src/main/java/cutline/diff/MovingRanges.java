package cutline.diff;

import cutline.base.ClusterTime;
import cutline.past.ChunkTable;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A routing table and the moves after it. Keys are as {@link cutline.bson.ShardKey} places them. */
final class MovingRanges {
    private final ChunkTable start;

    /** From each key up to the next: the latest move, or null if there has been none. */
    private final NavigableMap<byte[], @Nullable Move> stretches = new TreeMap<>(Arrays::compareUnsigned);

    private record Move(
            ClusterTime time, String shard, @Nullable Move earlier) {}

    MovingRanges(ChunkTable start) {
        this.start = start;
        stretches.put(new byte[0], null);
    }

    /** Give them oldest first. {@code max} is excluded. */
    void move(byte[] min, byte[] max, String shard, ClusterTime time) {
        stretches.put(max, stretches.floorEntry(max).getValue());
        stretches.put(min, stretches.floorEntry(min).getValue());
        stretches.subMap(min, max).replaceAll((_, earlier) -> new Move(time, shard, earlier));
    }

    String shardOf(byte[] key, ClusterTime time) {
        Move move = stretches.floorEntry(key).getValue();
        while (move != null && move.time().isAfter(time)) {
            move = move.earlier();
        }
        return move == null ? start.shardOf(key) : move.shard();
    }
}
