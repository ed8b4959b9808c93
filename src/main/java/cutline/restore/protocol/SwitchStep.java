package cutline.restore.protocol;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.mongo.ErrorCodes;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A leader's work in {@link Phase#SWITCHING}: the swaps, the route's last changes, and the proof. It can be repeated. */
record SwitchStep(Target target, Route route, TaskDispatcher dispatcher, Leadership leadership, ClusterTime blockedAt) {
    /** A client that takes a name first this often can only be stopped by the block. */
    private static final int TRIES_WITHOUT_BLOCK = 3;

    private static final int MOST_TRIES = 5;

    private static final String UNTIL_BLOCKED = "until writes were blocked";

    private static final String MOVED =
            "every document is restored, but a client's movePrimary copied collections during"
                    + " the switch, and nothing proves the copies exact; for that proof, restore again";

    /**
     * @param laterWrite what a client has written on top of the restored state
     * @param lostWrite what a client wrote after the time for undoing, and the restore has discarded
     * @param splitTransaction such a write whose transaction may be kept in another collection
     * @param moved whether a client's {@code movePrimary} has copied collections, which leaves those unproved
     */
    record Proved(
            ClusterTime cleanAt,
            Optional<String> laterWrite,
            Optional<String> lostWrite,
            Optional<String> splitTransaction,
            boolean moved) {}

    /** Nothing can keep a {@code movePrimary} out, so it is waited for, and the switch goes on with its copies. */
    Proved run(Switch planned, State.Frozen frozen, MoveLimit limit) {
        Switch current = planned;
        while (true) {
            try {
                return runOnce(planned, current, frozen);
            } catch (Failure failure) {
                current = current.followingMoves(blockedAt).orElseThrow(() -> failure);
            } catch (MongoException e) {
                if (e.getCode() != ErrorCodes.MOVE_PRIMARY_IN_PROGRESS) {
                    throw e;
                }
            }
            limit.check();
            // A copy that was made after the restore's end is the clients'.
            leadership.advance(UnaryOperator.identity());
        }
    }

    private Proved runOnce(Switch planned, Switch current, State.Frozen frozen) {
        boolean moved = !current.equals(planned);
        Switch performed = perform(current);
        // The oplog does not tell the writes that made a copy from a client's.
        Switch swaps = moved ? planned : performed;
        target.revokeCommands();
        ClusterTime cleanAt = target.now();
        Optional<String> rewritten = route.laterWrite(dispatcher);
        route.prove(dispatcher, blockedAt);
        if (!route.blocksWrites()) {
            swaps.requireNoWritesToStaging(frozen);
            return new Proved(cleanAt, rewritten, lostWrite(swaps), splitTransaction(swaps, frozen), moved);
        }
        performed.requireNames();
        List<Optional<String>> found = sideBySide(() -> swaps.laterWrite(frozen), () -> lostWrite(swaps));
        return new Proved(cleanAt, found.getFirst().or(() -> rewritten), found.getLast(), Optional.empty(), moved);
    }

    /** Each search asks every shard, and writes may be blocked meanwhile. */
    private <T> List<T> sideBySide(Supplier<T> first, Supplier<T> second) {
        return target.parallelism() == 1
                ? List.of(first.get(), second.get())
                : Parallel.map(target.parallelism(), List.of(first, second), Supplier::get);
    }

    private Optional<String> lostWrite(Switch swaps) {
        // Only clients' changes to the scope make a route ask for the block after that time.
        boolean blockedLate = leadership.state().block().isLate();
        if (blockedLate && leadership.state().hasRewoundAmongClients()) {
            // A search would read all that it has rewritten, while writes are blocked.
            return Optional.of(UNTIL_BLOCKED);
        }
        // Unblocked, a rewind may have overwritten a definition without seeing it.
        Set<UUID> exposed = leadership.state().block().asked() ? swaps.switchedOut() : swaps.formerlyLive();
        List<Optional<String>> found = sideBySide(
                () -> target.clientWriteSince(blockedAt, swaps.formerlyLive()),
                () -> route.lostDefinition(blockedAt, exposed));
        return found.getFirst()
                .or(found::getLast)
                .or(() -> Optional.of(UNTIL_BLOCKED).filter(_ -> blockedLate));
    }

    /** The leader blocks writes if it sees a client at work, but one can begin after that, or pass the block. */
    private Optional<String> splitTransaction(Switch swaps, State.Frozen frozen) {
        if (swaps.scope().isOneCollection()) {
            return Optional.empty();
        }
        // A rewind that was made to block has taken back all of any earlier transaction.
        ClusterTime since = leadership.state().block().asked() ? frozen.at() : blockedAt;
        return target.clientTransactionSince(since, swaps.switchedOut());
    }

    /** What denies success but leaves a state that clients can use, so that writes are not kept blocked for it. */
    @Nullable
    String shortfall(Proved proved) {
        return proved.laterWrite()
                .map(write -> "every document is restored, but " + PastTheBlock.describe(write)
                        + ", and what it wrote has stayed; for the exact state, " + PastTheBlock.advice(target)
                        + ", and restore again")
                .or(
                        () -> proved.splitTransaction()
                                .map(
                                        write ->
                                                "every document is restored, but a client's transaction ran during the switch ("
                                                        + write
                                                        + "), and part of it may have stayed; for the exact state, stop that client and restore again"))
                .orElse(proved.moved() ? MOVED : null);
    }

    /** Returns the plan as it was carried out. Where writes go on, a client's insert can take a name first. */
    private Switch perform(Switch planned) {
        Switch swaps = planned;
        for (int tries = 1; ; tries++) {
            try {
                performOnce(swaps);
                return swaps;
            } catch (Failure failure) {
                if (route.blocksWrites()
                        || tries == MOST_TRIES
                        || swaps.followingMoves(blockedAt).isPresent()) {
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
