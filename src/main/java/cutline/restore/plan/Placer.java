package cutline.restore.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import cutline.base.Refused;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Chooses a shard of the target for each shard of the backup. A shard keeps its name if it can. One that held a zone's
 * data goes to a shard of that zone, or else to one that is in no other zone. Otherwise the least used is taken.
 */
public final class Placer {
    private final Map<String, Set<String>> zonesOfTargets;
    private final Map<String, String> chosen = new TreeMap<>();
    private final Multiset<String> taken = HashMultiset.create();

    /** The zones whose data each target has been given so far. */
    private final SetMultimap<String, String> given = HashMultimap.create();

    private Placer(Map<String, Set<String>> zonesOfTargets) {
        this.zonesOfTargets = zonesOfTargets;
    }

    /** {@code usable} has the zones of each shard that may take data. Refuses if a zone's data fits none. */
    public static Placement place(List<ShardZones> sources, List<String> targets, Map<String, Set<String>> usable) {
        if (usable.isEmpty()) {
            throw new Refused("the target has no shard to restore to");
        }
        Placer placer = new Placer(usable);
        // Each zone's first shard chooses before any zone's second, so that a large zone leaves room for the others.
        Multiset<Set<String>> seen = HashMultiset.create();
        Map<String, Integer> turns = new HashMap<>();
        sources.stream()
                .sorted(Comparator.comparing(ShardZones::name))
                .forEach(source -> turns.put(source.name(), seen.add(source.held(), 1)));
        List<ShardZones> ordered = sources.stream()
                .sorted(Comparator.comparing((ShardZones source) -> !placer.staysWhereItWas(source))
                        .thenComparing(source -> source.held().isEmpty())
                        .thenComparing(source -> !usable.containsKey(source.name()))
                        .thenComparing(source -> turns.getOrDefault(source.name(), 0))
                        .thenComparing(ShardZones::name))
                .toList();
        ordered.forEach(placer::place);
        return new Placement(
                targets,
                placer.chosen.entrySet().stream()
                        .map(move -> new Placement.Move(move.getKey(), move.getValue()))
                        .toList());
    }

    private void place(ShardZones source) {
        String target = staysWhereItWas(source) ? source.name() : choose(source);
        chosen.put(source.name(), target);
        taken.add(target);
        given.putAll(target, source.held());
    }

    private boolean staysWhereItWas(ShardZones source) {
        Set<String> zones = zonesOfTargets.get(source.name());
        return zones != null && (zones.containsAll(source.held()) || zones.equals(source.member()));
    }

    private String choose(ShardZones source) {
        // With no zone anywhere the operator has ruled nothing out, and a smaller cluster must still take everything.
        boolean unzoned = zonesOfTargets.values().stream().allMatch(Set::isEmpty);
        return best(source, target -> zones(target).containsAll(source.held()))
                .or(() -> best(source, target -> isInNoOtherZone(target, source)))
                .or(() -> best(source, _ -> unzoned))
                .orElseThrow(() -> new Refused("shard " + source.name() + " held data of the zones " + source.held()
                        + ", and every shard of the target belongs to others; put one in them with sh.addShardToZone"));
    }

    private boolean isInNoOtherZone(String target, ShardZones source) {
        return Sets.union(source.member(), source.held()).containsAll(Sets.union(zones(target), given.get(target)));
    }

    /** Unsharded collections move with their shard too, so a shard in the same zones comes before a less used one. */
    private Optional<String> best(ShardZones source, Predicate<String> fits) {
        return zonesOfTargets.keySet().stream()
                .filter(fits)
                .min(Comparator.comparing((String target) -> !target.equals(source.name()))
                        .thenComparing(target -> !zones(target).containsAll(source.member()))
                        .thenComparingInt(taken::count)
                        .thenComparing(Comparator.naturalOrder()));
    }

    private Set<String> zones(String target) {
        return zonesOfTargets.getOrDefault(target, Set.of());
    }
}
