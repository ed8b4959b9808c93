package cutline.restore.protocol;

import cutline.base.Refused;
import cutline.control.Origin;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of one live name. It is given as UUIDs so that the server refuses it once it has been done.
 *
 * @param outgoing what has the name now; null if nothing has
 * @param incoming what has it in the end; null if nothing does, and {@code outgoing} if that is kept
 * @param staging where {@code incoming} is now; null unless it is renamed
 * @param together true if it is one of many sharded collections that are renamed without the server's coordinator. That way and
 *     the coordinator's must never meet on one collection, so the plan decides for every leader
 */
public record Swap(
        Name name,
        @Nullable UUID outgoing,
        @Nullable UUID incoming,
        @Nullable Name staging,
        @Nullable Boolean together) {
    /** From this many on, renames share their steps. Fewer take only a second or two one by one. */
    public static final int MANY = 32;

    /** A collection that has been built and verified at {@code staging}. */
    public record Staged(Name name, Name staging, UUID uuid) {}

    public Swap(Name name, @Nullable UUID outgoing, @Nullable UUID incoming, @Nullable Name staging) {
        this(name, outgoing, incoming, staging, null);
    }

    public boolean goesTogether() {
        return Boolean.TRUE.equals(together);
    }

    public Swap goingTogether() {
        return new Swap(name, outgoing, incoming, staging, true);
    }

    public boolean leavesStaging() {
        return staging != null && staging.inStaging();
    }

    public static Swap keep(Name name, UUID uuid) {
        return new Swap(name, uuid, uuid, null);
    }

    /** Empty unless {@code incoming} was loaded. */
    Optional<Origin> origin(boolean isCopy) {
        return incoming == null || staging == null
                ? Optional.empty()
                : Namespaces.sourceOf(staging.collection())
                        .map(source -> new Origin(name.toString(), incoming, source, isCopy));
    }

    /** The same for the collections that {@code copies} gives in place of its own. */
    Swap following(Map<UUID, UUID> copies) {
        return new Swap(
                name,
                outgoing == null ? null : copies.getOrDefault(outgoing, outgoing),
                incoming == null ? null : copies.getOrDefault(incoming, incoming),
                staging,
                together);
    }

    /** Puts each of {@code staged} in place, and drops the rest of {@code live}. */
    public static List<Swap> replacing(Map<Name, UUID> live, List<Staged> staged) {
        Map<Name, UUID> left = new HashMap<>(live);
        List<Swap> swaps = new ArrayList<>();
        for (Staged collection : staged) {
            swaps.add(new Swap(
                    collection.name(), left.remove(collection.name()), collection.uuid(), collection.staging()));
        }
        left.forEach((name, uuid) -> swaps.add(new Swap(name, uuid, null, null)));
        return swaps;
    }

    /** For a copy: what clients have made since the restore began stays, and if it is in the way the copy is refused. */
    static List<Swap> onlyAdding(List<Swap> swaps) {
        List<Swap> added = swaps.stream().filter(swap -> swap.incoming != null).toList();
        Set<Name> needed = added.stream().map(swap -> swap.name.visible()).collect(Collectors.toSet());
        for (Swap swap : swaps) {
            if (swap.outgoing != null && needed.contains(swap.name.visible())) {
                throw neverOverwritten(swap.name);
            }
        }
        return added;
    }

    public static Refused neverOverwritten(Name taken) {
        return new Refused(taken.visible() + " exists, and --as never overwrites; drop it or choose another name");
    }
}
