package cutline.restore.protocol;

import com.google.common.collect.Maps;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.job.HeldLease;
import cutline.job.PollBackoff;
import cutline.past.Name;
import cutline.restore.plan.Scope;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/** Finds, while a restore can still end cleanly, what other clients are doing that would spoil it or hold it up. */
record OtherClients(Target target, HeldLease heldLease, Clock clock) {
    private static final Duration PREPARED_PATIENCE = Duration.ofMinutes(2);
    private static final Duration QUIET = Duration.ofMillis(2500);
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);
    private static final long LATELY_SECONDS = 5;
    private static final Duration IN_USE = Duration.ofSeconds(10);

    /** One write does no harm, as the restore replaces it. Several show a client that goes on. */
    private static final int SIGHTINGS_TO_REFUSE = 3;

    /**
     * Waits for the transactions that are prepared now. Nothing but its coordinator can end one, and a request for the
     * write block or for a rename would wait behind it, holding up other clients, and could not be taken back.
     */
    void awaitPreparedTransactions() {
        Duration start = clock.uptime();
        PollBackoff backoff = new PollBackoff(heldLease, clock);
        while (true) {
            Optional<String> shard = target.shardWithTransactionPreparedFor(clock.since(start));
            if (shard.isEmpty()) {
                return;
            }
            if (clock.since(start).compareTo(PREPARED_PATIENCE) > 0) {
                throw new Refused("a transaction has been prepared on " + shard.get() + " for over "
                        + PREPARED_PATIENCE.toSeconds() + " s; end any frozen member, or step down the primary of the"
                        + " shard that coordinates it");
            }
            backoff.pause("waiting for a prepared transaction on " + shard.get());
        }
    }

    /**
     * What they wrote before the restore {@code began} may be the damage itself. It may also be the work of a client that
     * writes every few seconds, so this waits to see which.
     */
    boolean haveLatelyWrittenTo(Scope scope, ClusterTime began) {
        Duration start = clock.uptime();
        while (true) {
            ClusterTime lately = ClusterTime.of(Math.max(0, target.now().seconds() - IN_USE.toSeconds()), 0);
            if (haveWrittenTo(scope, began.max(lately))) {
                return true;
            }
            // After a clock has been ahead, the cluster's time stands still.
            if (!began.isAfter(lately)
                    || clock.since(start).compareTo(IN_USE) > 0
                    || !target.isInUseSince(lately, liveIn(scope))) {
                return false;
            }
            heldLease.note("watching whether clients go on writing to " + scope);
            heldLease.pause(LOOK_EVERY);
        }
    }

    boolean haveWrittenTo(Scope scope, ClusterTime since) {
        // A primary that has been replaced answers reads for seconds more, and shows none of its successor's writes.
        target.awaitMajority();
        // Before the oplog is read, so that a commit between the two is not missed.
        return target.hasOpenTransactionOn(scope::touches, replacedBy(scope))
                || target.isInUseSince(since, liveIn(scope))
                || target.isRedefinedSince(since, scope::covers);
    }

    private Set<UUID> liveIn(Scope scope) {
        return Set.copyOf(Maps.filterKeys(target.collections(scope::touches), replacedBy(scope)::test)
                .values());
    }

    /** The restore's own trials and staging write to system.views. */
    private static Predicate<Name> replacedBy(Scope scope) {
        return name -> name.ordinary() && scope.covers(name);
    }

    /** Ask before writes are blocked. */
    boolean mayPassTheBlock(ClusterTime now) {
        return target.privilegedClientWroteSince(ClusterTime.of(Math.max(0, now.seconds() - LATELY_SECONDS), 0));
    }

    /** Refuses if a client keeps writing past the block. It takes time only if one has, or is {@code expected} to. */
    void requireNoWriter(ClusterTime blockedAt, boolean expected) {
        Optional<String> write = target.clientWriteSince(blockedAt);
        if (write.isEmpty() && !expected) {
            return;
        }
        heldLease.note("watching for clients that pass the write block");
        int sightings = write.isPresent() ? 1 : 0;
        ClusterTime since = target.now();
        Duration quietFrom = clock.uptime();
        while (clock.since(quietFrom).compareTo(QUIET) < 0) {
            heldLease.pause(LOOK_EVERY);
            write = target.clientWriteSince(since);
            if (write.isPresent()) {
                if (++sightings == SIGHTINGS_TO_REFUSE) {
                    throw new Refused("a client keeps writing past the write block (" + write.get() + "); "
                            + PastTheBlock.advice(target));
                }
                since = target.now();
                quietFrom = clock.uptime();
            }
        }
    }
}
