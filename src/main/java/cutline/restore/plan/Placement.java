package cutline.restore.plan;

import cutline.base.Refused;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which shard of the target takes each shard of the backup. A plain replica set counts as one shard. Shards move whole,
 * so a worker needs no routing, and writes only to its own group.
 *
 * @param targets every shard that the target had when the restore began
 */
public record Placement(List<String> targets, List<Move> moves) {
    public static final Placement NONE = new Placement(List.of(), List.of());

    public record Move(String source, String target) {}

    /** A shard keeps its name if it can. The others go round the {@code usable} shards, unused ones first. */
    public static Placement of(List<String> sources, List<String> targets, List<String> usable) {
        if (usable.isEmpty()) {
            throw new Refused("the target has no shard to restore to");
        }
        List<String> turns = Stream.concat(
                        usable.stream()
                                .filter(shard -> !sources.contains(shard))
                                .sorted(),
                        usable.stream().filter(sources::contains).sorted())
                .toList();
        List<Move> moves = new ArrayList<>();
        int turn = 0;
        for (String source : sources.stream().sorted().toList()) {
            moves.add(new Move(source, usable.contains(source) ? source : turns.get(turn++ % turns.size())));
        }
        return new Placement(targets, moves);
    }

    public String targetOf(String source) {
        return moves.stream()
                .filter(move -> move.source().equals(source))
                .findAny()
                .orElseThrow(() -> new Refused("the backup holds nothing of shard " + source))
                .target();
    }
}
