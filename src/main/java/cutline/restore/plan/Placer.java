package cutline.restore.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import cutline.base.Refused;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Chooses a shard of the target for each shard of the backup. A shard keeps its name if it can. One that held a zone's
 * data goes to a shard of that zone, or else to one that is in no other zone. Otherwise the largest goes first, each
 * to the target with the fewest bytes.
 */
public final class Placer {
    /** Shards lose their names only if that leaves the fullest target, for which a restore waits, with less than this share. */
    private static final double WORTH_OTHER_NAMES = 0.9;

    private final Map<String, Set<String>> zonesOfTargets;
    private final Map<String, Long> bytes;
    private final boolean keepsNames;
    private final Map<String, Long> megabytesTaken = new HashMap<>();
    private final Map<String, String> chosen = new TreeMap<>();
    private final Multiset<String> taken = HashMultiset.create();

    /** The zones whose data each target has been given so far. */
    private final SetMultimap<String, String> given = HashMultimap.create();

    private Placer(Map<String, Set<String>> zonesOfTargets, Map<String, Long> bytes, boolean keepsNames) {
        this.zonesOfTargets = zonesOfTargets;
        this.bytes = bytes;
        this.keepsNames = keepsNames;
    }

    /**
     * Refuses if a zone's data fits no shard.
     *
     * @param usable the zones of each shard that may take data
     * @param bytes what each source holds. It is asked only if some must share a target
     * @param anotherCluster whether the backup is another cluster's, whose shards' names then mean little
     */
    public static Placement place(
            List<ShardZones> sources,
            List<String> targets,
            Map<String, Set<String>> usable,
            Supplier<Map<String, Long>> bytes,
            boolean anotherCluster) {
        if (usable.isEmpty()) {
            throw new Refused("the target has no shard to restore to");
        }
        Placer placer = new Placer(usable, Map.of(), true).placeAll(sources);
        if (usable.size() > 1 && placer.taken.elementSet().size() < sources.size()) {
            placer = new Placer(usable, bytes.get(), true).placeAll(sources);
            boolean unzoned = usable.values().stream().allMatch(Set::isEmpty)
                    && sources.stream().allMatch(source -> source.held().isEmpty());
            if (anotherCluster && unzoned) {
                Placer renamed = new Placer(usable, placer.bytes, false).placeAll(sources);
                placer = renamed.fullest() + 1 < WORTH_OTHER_NAMES * placer.fullest() ? renamed : placer;
            }
        }
        return new Placement(
                targets,
                placer.chosen.entrySet().stream()
                        .map(move -> new Placement.Move(move.getKey(), move.getValue()))
                        .toList());
    }

    private Placer placeAll(List<ShardZones> sources) {
        Comparator<ShardZones> largestFirst =
                Comparator.comparingLong(this::megabytes).reversed().thenComparing(ShardZones::name);
        // Each zone's first shard chooses before any zone's second, so that a large zone leaves room for the others.
        Multiset<Set<String>> seen = HashMultiset.create();
        Map<String, Integer> turns = new HashMap<>();
        sources.stream().sorted(largestFirst).forEach(source -> turns.put(source.name(), seen.add(source.held(), 1)));
        sources.stream()
                .sorted(Comparator.comparing((ShardZones source) -> !staysWhereItWas(source))
                        .thenComparing(source -> source.held().isEmpty())
                        .thenComparing(source -> !(keepsNames && zonesOfTargets.containsKey(source.name())))
                        .thenComparing(source -> turns.getOrDefault(source.name(), 0))
                        .thenComparing(largestFirst))
                .toList()
                .forEach(this::place);
        return this;
    }

    private void place(ShardZones source) {
        String target = staysWhereItWas(source) ? source.name() : choose(source);
        chosen.put(source.name(), target);
        taken.add(target);
        megabytesTaken.merge(target, megabytes(source), Long::sum);
        given.putAll(target, source.held());
    }

    /** Shards that hold next to nothing count as equal, and so are spread by their number. */
    private long megabytes(ShardZones source) {
        return bytes.getOrDefault(source.name(), 0L) >> 20;
    }

    private long fullest() {
        return Collections.max(megabytesTaken.values());
    }

    private boolean staysWhereItWas(ShardZones source) {
        Set<String> zones = zonesOfTargets.get(source.name());
        return keepsNames && zones != null && (zones.containsAll(source.held()) || zones.equals(source.member()));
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
                .min(Comparator.comparing((String target) -> !(keepsNames && target.equals(source.name())))
                        .thenComparing(target -> !zones(target).containsAll(source.member()))
                        .thenComparingLong(target -> megabytesTaken.getOrDefault(target, 0L))
                        .thenComparingInt(taken::count)
                        .thenComparing(target -> !target.equals(source.name()))
                        .thenComparing(Comparator.naturalOrder()));
    }

    private Set<String> zones(String target) {
        return zonesOfTargets.getOrDefault(target, Set.of());
    }
}
