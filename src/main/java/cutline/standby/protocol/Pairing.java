package cutline.standby.protocol;

import cutline.archive.Group;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Which of the standby's shards mirrors one group of the source. A pair is never undone.
 *
 * @param counts whether the source had that shard at the horizon, or at the time of a promotion
 */
public record Pairing(Group source, String target, boolean counts) {
    /** {@code known}, and a pair for each of {@code sources} that has none. A shard keeps its name if it can. */
    public static List<Pairing> extend(List<Pairing> known, List<Group> sources, List<String> targets) {
        List<Pairing> pairs = new ArrayList<>();
        NavigableSet<String> free = new TreeSet<>(targets);
        List<Group> unpaired = new ArrayList<>(sources);
        for (Pairing pair : known) {
            boolean counts = unpaired.remove(pair.source);
            if (!free.remove(pair.target) && counts) {
                throw new Obstacle(
                        "shard " + pair.target + " has been removed from the standby; abandon it and start again");
            }
            pairs.add(new Pairing(pair.source, pair.target, counts));
        }
        unpaired.sort(Comparator.comparing((Group source) -> !free.contains(source.shard()))
                .thenComparing(Group::shard));
        for (Group source : unpaired) {
            String target = free.remove(source.shard()) ? source.shard() : free.pollFirst();
            if (target == null) {
                throw new Obstacle("the standby has no shard left for the source's " + source.shard()
                        + "; add an empty one, with its agents");
            }
            pairs.add(new Pairing(source, target, true));
        }
        return pairs;
    }
}
