package cutline.restore.protocol;

import com.google.common.collect.Sets;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.restore.plan.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Carries out a frozen plan, and proves that it stands. Any number of leaders may run it at once, or late.
 *
 * @param send carries out one swap
 * @param views the names that the restore will give to views
 */
public record Switch(Target target, Scope scope, List<Swap> swaps, Set<Name> views, Consumer<Swap> send) {
    private static final String LEAVE_STAGING = "; no client may write to " + Namespaces.STAGING_PREFIX + "*";

    /** Drops come first: a time series and a collection of the same name cannot exist side by side. */
    void perform() {
        each(target, swaps.stream().filter(swap -> swap.incoming() == null).toList(), send);
        each(
                target,
                target.renameTogether(
                        swaps.stream().filter(swap -> swap.staging() != null).toList()),
                send);
    }

    /** Every name in the scope holds the collection that the plan gives it, and there is no other. */
    void requireNames() {
        requireNames((_, _) -> false);
    }

    /** Without the block, a new collection under a name that the restore does not need is just a later write. */
    void requireNamesAmongClients() {
        Set<UUID> known = known();
        Set<Name> needed = needed();
        requireNames((name, uuid) -> !needed.contains(name.visible()) && (scope.as() != null || !known.contains(uuid)));
    }

    /**
     * The plan that also removes the collections which clients have created, since it was made, under names that it needs.
     * Empty if there is none.
     */
    Optional<Switch> removingNewcomers() {
        Map<Name, UUID> live = target.collections(scope::touches);
        Set<UUID> known = known();
        Set<Name> needed = needed();
        Map<Name, UUID> newcomers = new TreeMap<>(live);
        newcomers
                .entrySet()
                .removeIf(found -> !needed.contains(found.getKey().visible()) || known.contains(found.getValue()));
        if (scope.as() != null && !newcomers.isEmpty()) {
            throw Swap.neverOverwritten(newcomers.keySet().iterator().next());
        }
        List<Swap> revised = new ArrayList<>();
        for (Swap swap : swaps) {
            if (swap.incoming() == null && newcomers.containsKey(swap.name())) {
                continue; // It is done, and the server would join the newcomer's drop to a repeat of it.
            }
            UUID newcomer = newcomers.remove(swap.name());
            boolean inTheWay = newcomer != null
                    && swap.staging() != null
                    && Objects.equals(swap.incoming(), live.get(swap.staging()));
            revised.add(inTheWay ? new Swap(swap.name(), newcomer, swap.incoming(), swap.staging()) : swap);
        }
        revised.addAll(Swap.replacing(newcomers, List.of()));
        return revised.equals(swaps) ? Optional.empty() : Optional.of(new Switch(target, scope, revised, views, send));
    }

    /** The plan for the copies that a {@code movePrimary} has made of its collections. Empty if there is none. */
    Optional<Switch> followingMoves(ClusterTime since) {
        Map<UUID, UUID> copies = target.movedSince(since, known());
        List<Swap> revised = swaps.stream().map(swap -> swap.following(copies)).toList();
        return copies.isEmpty() ? Optional.empty() : Optional.of(new Switch(target, scope, revised, views, send));
    }

    /** Fails on a change to staging or to an index. A write to a document that has its live name is only described. */
    Optional<String> laterWrite(State.Frozen frozen) {
        Set<UUID> switchedIn = switchedIn();
        Optional<String> write = switchedIn.isEmpty() ? Optional.empty() : laterWrite(target, frozen.at(), switchedIn);
        if (write.isPresent()) {
            requireNoWritesToStaging(frozen);
        }
        return write;
    }

    /** For a switch without the block, where clients may write to a collection as soon as it has its live name. */
    void requireNoWritesToStaging(State.Frozen frozen) {
        Set<UUID> switchedIn = switchedIn();
        if (!switchedIn.isEmpty()) {
            target.stagingChangeSince(frozen.at(), switchedIn).ifPresent(write -> {
                throw new Failure("a client changed a staging collection (" + write + ")" + LEAVE_STAGING);
            });
        }
    }

    /** The block does not stop a client that logs in as {@code root}, and a stale leader may have lifted it. */
    public static Optional<String> laterWrite(Target target, ClusterTime since, Set<UUID> collections) {
        Optional<String> write = target.writeSince(since, collections);
        write.flatMap(_ -> target.indexChangeSince(since, collections)).ifPresent(change -> {
            throw new PastTheBlock(change);
        });
        return write;
    }

    public static Failure changedInStaging(Name staging, Name live, String change) {
        return new Failure("a client changed " + staging.visible() + ", the staging copy of " + live.visible() + " ("
                + change + ")" + LEAVE_STAGING);
    }

    static <T> void each(Target target, List<T> items, Consumer<T> command) {
        if (target.parallelism() == 1) {
            items.forEach(command);
        } else {
            Parallel.forEach(target.parallelism(), items, command);
        }
    }

    private void requireNames(BiPredicate<Name, UUID> tolerated) {
        Map<Name, UUID> planned = new HashMap<>();
        swaps.stream()
                .filter(swap -> swap.incoming() != null)
                .forEach(swap -> planned.put(swap.name(), Objects.requireNonNull(swap.incoming())));
        Map<Name, UUID> live = target.collections(scope::touches);
        Set<Name> names = new TreeSet<>(planned.keySet());
        live.forEach((name, uuid) -> {
            if (name.ordinary() && scope.covers(name) && !tolerated.test(name, uuid)) {
                names.add(name);
            }
        });
        for (Name name : names) {
            if (!Objects.equals(planned.get(name), live.get(name))) {
                throw new Failure("something else created, dropped or renamed " + name + " during the switch");
            }
        }
    }

    private Set<UUID> known() {
        return swaps.stream()
                .flatMap(swap -> Stream.concat(Stream.ofNullable(swap.outgoing()), Stream.ofNullable(swap.incoming())))
                .collect(Collectors.toSet());
    }

    /** As users know them. */
    private Set<Name> needed() {
        Stream<Name> planned = swaps.stream()
                .filter(swap -> swap.incoming() != null)
                .map(swap -> swap.name().visible());
        return Stream.concat(planned, views.stream()).collect(Collectors.toSet());
    }

    /** The collections that it discards, and those that a rewind has changed in place. */
    Set<UUID> formerlyLive() {
        return Sets.difference(known(), switchedIn());
    }

    /** The collections that it discards. */
    Set<UUID> switchedOut() {
        Set<UUID> discarded = new HashSet<>(known());
        swaps.forEach(swap -> discarded.remove(swap.incoming()));
        return discarded;
    }

    private Set<UUID> switchedIn() {
        return swaps.stream()
                .filter(Swap::leavesStaging)
                .map(swap -> Objects.requireNonNull(swap.incoming()))
                .collect(Collectors.toSet());
    }
}
