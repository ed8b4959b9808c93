package cutline.restore.protocol;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A leader's work in {@link Phase#SWITCHING}: the swaps, the route's last changes, and the proof. It can be repeated. */
record SwitchStep(Target target, Route route, TaskDispatcher dispatcher, Leadership leadership, ClusterTime blockedAt) {
    /** A client that takes a name first this often can only be stopped by the block. */
    private static final int TRIES_WITHOUT_BLOCK = 3;

    private static final int MOST_TRIES = 5;

    /** @param laterWrite what a client has written on top of the restored state */
    record Proved(ClusterTime cleanAt, Optional<String> laterWrite) {}

    Proved run(Switch planned, State.Frozen frozen) {
        Switch swaps = perform(planned);
        target.revokeCommands();
        ClusterTime cleanAt = target.now();
        Optional<String> rewritten = route.laterWrite(dispatcher);
        route.prove(dispatcher, blockedAt);
        if (!route.blocksWrites()) {
            swaps.requireNoWritesToStaging(frozen);
            return new Proved(cleanAt, rewritten);
        }
        swaps.requireNames();
        return new Proved(cleanAt, swaps.laterWrite(frozen).or(() -> rewritten));
    }

    /** What denies success but leaves a state that clients can use, so that writes are not kept blocked for it. */
    @Nullable
    String shortfall(Proved proved) {
        return proved.laterWrite()
                .map(write -> "every document is restored, but " + PastTheBlock.describe(write)
                        + ", and what it wrote has stayed; for the exact state, " + PastTheBlock.advice(target)
                        + ", and restore again")
                .orElse(null);
    }

    /** Returns the plan as it was carried out. Where writes go on, a client's insert can take a name first. */
    private Switch perform(Switch planned) {
        Switch swaps = planned;
        for (int tries = 1; ; tries++) {
            try {
                performOnce(swaps);
                return swaps;
            } catch (Failure failure) {
                if (route.blocksWrites() || tries == MOST_TRIES) {
                    throw failure;
                }
                if (tries == TRIES_WITHOUT_BLOCK && swaps.removingNewcomers().isPresent()) {
                    dispatcher.blockWrites();
                }
                swaps = swaps.removingNewcomers().orElseThrow(() -> failure);
                // A listing from after the restore's end would name what clients have made since.
                leadership.advance(UnaryOperator.identity());
            }
        }
    }

    private void performOnce(Switch swaps) {
        swaps.perform();
        if (route.blocksWrites()) {
            swaps.requireNames();
        } else {
            swaps.requireNamesAmongClients();
        }
        // A command that was sent twice may still be on its way, and the next step takes some of them back.
        target.revokeCommands();
        route.finish(dispatcher, blockedAt);
    }
}
