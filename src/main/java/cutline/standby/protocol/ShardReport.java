package cutline.standby.protocol;

import cutline.base.ClusterTime;
import cutline.control.Lease;
import cutline.control.Row;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's holder saves in its lease, for the leader, its successor and {@code status}.
 *
 * @param turn the latest {@link StandbyState#turn} that it has acted on
 * @param done whether it has finished that turn's work
 * @param failure what ended its last try at that work, which no other try would mend as things stand
 * @param obstacle why it can go on only by loading everything anew. It met that in turn {@code obstacleTurn}
 */
public record ShardReport(
        long turn,
        boolean done,
        Stand stand,
        @Nullable String failure,
        @Nullable String obstacle,
        long obstacleTurn) {
    public static final ShardReport NONE = new ShardReport(0, false, Stand.EMPTY, null, null, 0);

    /**
     * Where a mirror stands.
     *
     * @param time the source's time that it last held in full; null until it is seeded
     * @param due the slow work that a promotion would have to wait for
     */
    public record Stand(
            @Nullable ClusterTime time, @Nullable String due) {
        public static final Stand EMPTY = new Stand(null, "loading");
    }

    /** By shard. */
    public static Map<String, ShardReport> among(List<Row<Lease>> leases) {
        Map<String, ShardReport> reports = new TreeMap<>();
        leases.forEach(row -> reports.put(
                row.value().group().shard(),
                row.value().saved(ShardReport.class).orElse(NONE)));
        return reports;
    }

    ShardReport in(long newTurn) {
        return newTurn == turn ? this : new ShardReport(newTurn, false, stand, null, obstacle, obstacleTurn);
    }

    ShardReport at(Stand newStand) {
        return new ShardReport(turn, done, newStand, failure, obstacle, obstacleTurn);
    }

    ShardReport finished() {
        return new ShardReport(turn, true, stand, null, obstacle, obstacleTurn);
    }

    ShardReport failing(@Nullable String why) {
        return new ShardReport(turn, false, stand, why, obstacle, obstacleTurn);
    }

    ShardReport heldUpBy(@Nullable String why) {
        return new ShardReport(turn, false, stand, null, why, turn);
    }
}
