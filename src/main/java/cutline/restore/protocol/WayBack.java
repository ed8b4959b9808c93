package cutline.restore.protocol;

import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.job.HeldLease;
import cutline.past.ClusterAt;
import cutline.restore.plan.Unstored;
import java.util.Optional;
import java.util.function.Supplier;

/** Makes sure, just before the first live change, that the target's own store can give back what a restore replaces. */
record WayBack(Supplier<TargetArchive> history, HeldLease heldLease) {
    /** A mixed state is not worth going back to. */
    static boolean isWanted(State state) {
        return state.request().undoable() && state.dirty() == null;
    }

    /** Whether {@code time} can be restored. Refuses if the store lacks a collection then that would be changed. */
    boolean confirm(State state, ClusterTime time) {
        if (!isWanted(state)) {
            return false;
        }
        TargetArchive own = history.get();
        Optional<ArchiveView> logged = own.awaitLogged(state.operation(), time, heldLease);
        if (logged.isEmpty()) {
            return false;
        }
        ArchiveView view = logged.get();
        if (!state.isCopy()
                && heldLease
                                .waiting(() ->
                                        own.archive().orElseThrow().exclusions().read())
                                .version()
                        > 0) {
            Unstored.requireNoneIn(
                    state.request().scope(),
                    heldLease.waiting(() -> ClusterAt.of(view, time).excluded()));
        }
        return TargetArchive.isOffered(view, time);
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
