package cutline.restore.steps;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.oplog.Namespaces;
import cutline.restore.plan.Name;
import cutline.restore.plan.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Carries out a frozen plan, and proves that it stands. Any number of leaders may run it at once, or late. */
public record Switch(Target target, Scope scope, List<Swap> swaps) {
    private static final String LEAVE_STAGING = "; no client may write to " + Namespaces.STAGING_PREFIX + "*";

    /** Drops come first: a time series and a collection of the same name cannot exist side by side. */
    void perform() {
        each(target, swaps.stream().filter(swap -> swap.incoming() == null).toList(), this::apply);
        each(target, swaps.stream().filter(swap -> swap.staging() != null).toList(), this::apply);
        requireNames();
    }

    /** Every name in the scope holds the collection that the plan gives it, and there is no other. */
    void requireNames() {
        Map<Name, UUID> planned = new HashMap<>();
        swaps.stream()
                .filter(swap -> swap.incoming() != null)
                .forEach(swap -> planned.put(swap.name(), Objects.requireNonNull(swap.incoming())));
        Map<Name, UUID> live = target.collections(scope::touches);
        Set<Name> names = new TreeSet<>(planned.keySet());
        live.keySet().stream().filter(Name::ordinary).filter(scope::covers).forEach(names::add);
        for (Name name : names) {
            if (!Objects.equals(planned.get(name), live.get(name))) {
                throw new Failure("something else created, dropped or renamed " + name + " during the switch");
            }
        }
    }

    void requireNoWrites(State.Frozen frozen) {
        Set<UUID> switchedIn = switchedIn();
        if (!switchedIn.isEmpty()) {
            requireNoWrites(target, frozen.at(), switchedIn);
        }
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
    public static void requireNoWrites(Target target, ClusterTime since, Set<UUID> collections) {
        target.writeSince(since, collections).ifPresent(write -> {
            throw pastTheBlock(write);
        });
    }

    public static Failure pastTheBlock(String change) {
        return new Failure("a client got past the write block (" + change
                + "); stop the clients that log in with the root or restore role");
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

    private Set<UUID> switchedIn() {
        return swaps.stream()
                .filter(swap -> swap.staging() != null && swap.staging().inStaging())
                .map(swap -> Objects.requireNonNull(swap.incoming()))
                .collect(Collectors.toSet());
    }

    private void apply(Swap swap) {
        if (swap.staging() == null) {
            target.drop(swap.name(), Objects.requireNonNull(swap.outgoing()));
        } else {
            target.rename(swap.staging(), Objects.requireNonNull(swap.incoming()), swap.name(), swap.outgoing());
        }
    }
}
