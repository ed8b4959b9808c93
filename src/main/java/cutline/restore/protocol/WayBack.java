package cutline.restore.protocol;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.job.HeldLease;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.restore.plan.Request;
import cutline.restore.plan.Unstored;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Refuses a restore that would replace what the target's own store cannot give back, unless the operator has allowed that. */
record WayBack(Target target, Supplier<TargetArchive> history, HeldLease heldLease) {
    private static final String NO_STORE = "cannot be written to";
    private static final String NO_LOG = "has a gap in its log, or no backup, or none of a shard that has just joined";

    /** A mixed state is not worth going back to. */
    static boolean isWanted(State state) {
        return state.request().undoable() && state.dirty() == null;
    }

    /** Spares a restore that would be refused in the end its preparation. It waits for no log. */
    void checkAtStart(State state, TargetArchive own) {
        if (wouldLose(state, own).isEmpty()) {
            return;
        }
        requireRestorable(state, state.request().scope()::touches);
        ClusterTime now = target.now();
        TargetArchive writable = state.request().from() == null ? own : own.provenWritable(state, now, heldLease);
        if (!heldLease.waiting(() -> writable.willLog(now))) {
            requireNothingToLose(state, writable, writable.archive().isEmpty() ? NO_STORE : NO_LOG);
        }
    }

    /** Waits for the log to reach {@code time}. Empty if it never will, and nothing is lost by that. */
    Optional<ArchiveView> awaitLogged(State state, ClusterTime time) {
        TargetArchive own = history.get();
        Optional<ArchiveView> logged = own.awaitReceipts(state.operation(), time, heldLease);
        if (logged.isEmpty()) {
            requireNothingToLose(state, own, own.archive().isEmpty() ? NO_STORE : NO_LOG);
        } else if (heldLease.waiting(logged.get()::withdrawnOnRecord).stream()
                .anyMatch(withdrawn ->
                        withdrawn.contains(time) && state.request().scope().reads(withdrawn))) {
            requireNothingToLose(state, own, "has the present withdrawn");
        }
        return logged;
    }

    /**
     * A time that can be restored, and has the scope as it is at {@code time}. Refuses if the store lacks something then that
     * would be changed.
     */
    Optional<ClusterTime> confirm(State state, ClusterTime time) {
        if (!isWanted(state)) {
            return Optional.empty();
        }
        return confirmBeforeBacklog(state, time)
                .or(() -> awaitLogged(state, time).flatMap(view -> confirmIn(view, state, time)));
    }

    /** Only a load goes on without the log. With writes blocked, it has caught up already. */
    private Optional<ClusterTime> confirmBeforeBacklog(State state, ClusterTime time) {
        TargetArchive own = history.get();
        if (state.request().method() != Request.Method.LOAD
                || state.block().asked()
                || own.archive().isEmpty()
                || own.isSoonLogged(state.operation(), time, heldLease)) {
            return Optional.empty();
        }
        ArchiveView view = heldLease.waiting(own.archive().get()::view);
        Optional<ClusterTime> earlier = heldLease
                .waiting(() -> new Backlog(target, state.request()).standInForThePresent(view, time))
                // A time undoes one scope.
                .filter(newest -> UndoPoint.at(own.control(), newest)
                        .filter(other -> !other.scope().equals(state.request().scope()))
                        .isEmpty())
                .flatMap(newest -> confirmIn(view, state, newest));
        earlier.ifPresent(newest -> {
            new UndoPoint(newest, state.request().scope(), List.of()).save(own.control());
            heldLease.post("not waiting for the log, as " + state.request().scope() + " is as it was at " + newest);
        });
        return earlier;
    }

    private Optional<ClusterTime> confirmIn(ArchiveView view, State state, ClusterTime time) {
        Archive own = history.get().archive().orElseThrow();
        if (!state.isCopy() && heldLease.waiting(() -> own.exclusions().read()).version() > 0) {
            Unstored.requireNoneIn(
                    state.request().scope(),
                    heldLease.waiting(() -> ClusterAt.of(view, time).excluded()));
        }
        return Optional.of(time).filter(_ -> TargetArchive.isOffered(view, time));
    }

    /** A client may have created a collection since the start. */
    void checkSwaps(State state, TargetArchive own, List<Swap> swaps) {
        Set<String> losing = swaps.stream()
                .filter(swap -> swap.outgoing() != null && !swap.outgoing().equals(swap.incoming()))
                .map(swap -> swap.name().db())
                .collect(Collectors.toSet());
        if (!losing.isEmpty() && isOwed(state, own)) {
            requireRestorable(state, losing::contains);
        }
    }

    private void requireRestorable(State state, Predicate<String> databases) {
        Unstored.requireNoEncryptedIn(state.request().scope(), target.encrypted(databases));
    }

    private void requireNothingToLose(State state, TargetArchive own, String trouble) {
        wouldLose(state, own).ifPresent(name -> {
            throw new Refused("this cluster's own store " + trouble + ", so nothing could give back " + name.visible()
                    + " or whatever else this replaces; see 'cutline status', or pass --no-undo");
        });
    }

    private Optional<Name> wouldLose(State state, TargetArchive own) {
        return isOwed(state, own) ? target.anyIn(state.request().scope()) : Optional.empty();
    }

    /** A cluster that was never given a store keeps no history, and its operator expects none. */
    private static boolean isOwed(State state, TargetArchive own) {
        return isWanted(state) && !state.isCopy() && own.isSetUp();
    }

    /** An earlier leader may have begun the span before this one had to take a later time for undoing. */
    void requireOutsideDirtySpan(ClusterTime time) {
        if (history.get().archive().stream()
                .flatMap(own -> own.ledger().read().dirty().stream())
                .anyMatch(span -> span.contains(time))) {
            throw new Refused(
                    "clients wrote to it while its leader was replaced, so it could not be undone; restore again");
        }
    }
}
