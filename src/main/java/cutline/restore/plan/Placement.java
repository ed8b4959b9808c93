package cutline.restore.plan;

import cutline.base.Refused;
import cutline.past.ClusterAt;
import cutline.past.ShardAt;
import java.util.List;

/**
 * Which shard of the target takes each shard of the backup. A plain replica set counts as one shard. Shards move whole,
 * so a worker needs no routing, and writes only to its own group. {@link Placer} chooses.
 *
 * @param targets every shard that the target had when the restore began
 */
public record Placement(List<String> targets, List<Move> moves) {
    public static final Placement NONE = new Placement(List.of(), List.of());

    public record Move(String source, String target) {}

    /** For a target with the same shards as the backup. */
    public static Placement unmoved(ClusterAt past) {
        List<String> shards = past.shards().stream().map(ShardAt::name).toList();
        return new Placement(
                shards, shards.stream().map(shard -> new Move(shard, shard)).toList());
    }

    public String targetOf(String source) {
        return moves.stream()
                .filter(move -> move.source().equals(source))
                .findAny()
                .orElseThrow(() -> new Refused("the backup holds nothing of shard " + source))
                .target();
    }
}
