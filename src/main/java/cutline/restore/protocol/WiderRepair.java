package cutline.restore.protocol;

import com.google.common.collect.Maps;
import cutline.archive.Archive;
import cutline.archive.DirtySpan;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.job.HeldLease;
import cutline.past.Name;
import cutline.restore.plan.Scope;
import cutline.restore.plan.Unstored;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * A mixed state is not worth going back to, but what lies beside it is. No time since the failed restore can be restored, so a
 * repair that replaces more than that restore did is refused if it would destroy something that no earlier time has.
 */
final class WiderRepair {
    private final Target target;
    private final TargetArchive own;
    private final HeldLease heldLease;
    /** So that little of the oplog is left to search while writes are blocked. */
    private ClusterTime searchedTo = ClusterTime.MIN;

    WiderRepair(Target target, TargetArchive own, HeldLease heldLease) {
        this.target = target;
        this.own = own;
        this.heldLease = heldLease;
    }

    void check(State state) {
        Dirty dirty = state.dirty();
        Scope scope = state.request().scope();
        if (dirty == null || !state.request().undoable() || !own.isSetUp()) {
            return;
        }
        if (state.request().users() && Boolean.FALSE.equals(dirty.users())) {
            throw refusal(dirty, "no time has the accounts as they are now");
        }
        if (!dirty.scope().equals(scope)) {
            check(dirty, scope);
        }
    }

    private void check(Dirty dirty, Scope scope) {
        ClusterTime now = target.now();
        Predicate<Name> unmixed = name -> scope.covers(name) && !dirty.scope().covers(name);
        Map<Name, UUID> beside =
                Maps.filterKeys(target.collections(scope::touches), name -> name.ordinary() && unmixed.test(name));
        if (beside.isEmpty() && own.archive().isEmpty()) {
            return;
        }
        Unstored.requireNoEncryptedIn(
                scope,
                target.encrypted(scope::touches).stream()
                        .filter(beside::containsKey)
                        .toList());
        Archive archive = own.archive().orElseThrow(() -> refusal(dirty, "this cluster's own store cannot be used"));
        if (searchedTo.equals(ClusterTime.MIN)) {
            searchedTo = heldLease.waiting(() -> lastCleanTime(archive)).orElse(now);
            requireStored(dirty, archive, beside.keySet());
        }
        // It also counts deletes, which may be expiry's, and an oplog that no longer reaches back.
        if (target.clientWriteSince(searchedTo, Set.copyOf(beside.values())).isPresent()
                || target.isRedefinedSince(searchedTo, unmixed)) {
            throw refusal(dirty, "clients have written there since, or may have");
        }
        searchedTo = now;
    }

    private static Optional<ClusterTime> lastCleanTime(Archive archive) {
        return archive.ledger().read().dirty().stream()
                .filter(span -> span.until().equals(ClusterTime.MAX))
                .map(DirtySpan::after)
                .min(Comparator.naturalOrder());
    }

    private void requireStored(Dirty dirty, Archive archive, Set<Name> beside) {
        heldLease.waiting(() -> Unstored.lastLoggedIn(archive)).stream()
                .map(collection -> new Name(collection.db(), collection.name()))
                .filter(beside::contains)
                .findFirst()
                .ifPresent(name -> {
                    throw refusal(dirty, "the store lacks " + name.visible() + ", which was excluded");
                });
    }

    private static Refused refusal(Dirty dirty, String why) {
        return new Refused("nothing could undo this beyond " + dirty.scope() + ", which a failed restore left mixed: "
                + why + ". Restore only that first, or pass --no-undo");
    }
}
