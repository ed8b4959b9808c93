package cutline.standby.protocol;

import cutline.archive.Group;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.FailedAttempts;
import cutline.job.Faults;
import cutline.job.HeldLease;
import cutline.mongo.Rejected;
import cutline.store.MissingObject;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A shard's holder. It does what the {@link StandbyState} asks, and answers in its lease. Any error ends the attempt: writes
 * may still be on their way, and only a higher token shuts those out.
 */
public final class Follower {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration PATIENCE_WITH_REFUSALS = Duration.ofMinutes(10);

    private final Control control;
    private final HeldLease heldLease;
    private final String operation;
    private ShardReport report;
    private StandbyPhase workingOn = StandbyPhase.STARTING;

    public Follower(HeldLease heldLease) {
        this.control = heldLease.patientControl();
        this.heldLease = heldLease;
        this.operation = heldLease.lease().job();
        this.report = heldLease.saved(ShardReport.class).orElse(ShardReport.NONE);
    }

    /** Returns once the standby needs nothing more of {@code shard}, which reads the store {@code movedTo}. */
    public void run(StandbyShard shard, @Nullable StoreAddress movedTo) {
        StandbyState state = awaitState();
        if (state.phase().isAtWork()) {
            shard.takeOver(state);
            heldLease.activate();
        }
        for (; state.phase().isAtWork(); state = awaitState()) {
            state.requireMovedTo(movedTo);
            ShardReport before = report;
            // First, so that no successor acts on a stale reading of an earlier turn.
            save(report.in(state.turn()));
            step(shard, state);
            heldLease.advanced();
            if (report.equals(before)) {
                heldLease.pause(POLL);
            }
        }
    }

    /** For the shard to call during long work, on this holder's thread. It ends the attempt if that is no longer wanted. */
    public void meanwhile(ShardReport.Stand stand) {
        save(report.at(stand));
        StandbyState state = awaitState();
        if (state.turn() > report.turn()
                && (state.phase() == StandbyPhase.ABANDONING || workingOn == StandbyPhase.MOVING)) {
            throw new Fenced("the standby is now " + state.phase().label(), heldLease.token());
        }
    }

    /** Throws unless this was the shard's holder, and the standby was at work, when the call began. */
    public static void requireCurrent(Control control, String operation, HeldLease heldLease) {
        heldLease.renew();
        if (StandbyState.of(control, operation)
                .filter(state -> state.phase().isAtWork())
                .isEmpty()) {
            throw new Fenced("standby " + operation + " has ended", 0);
        }
    }

    private StandbyState awaitState() {
        while (true) {
            Optional<StandbyState> state = StandbyState.of(control, operation)
                    .filter(read -> read.phase() != StandbyPhase.STARTING && read.turn() >= report.turn());
            if (state.isPresent()) {
                return state.get();
            }
            heldLease.pause(POLL);
        }
    }

    private void step(StandbyShard shard, StandbyState state) {
        workingOn = state.phase();
        try {
            switch (state.phase()) {
                case FOLLOWING -> follow(shard, state);
                case PAUSED, PLANNING -> save(report.at(shard.rest()));
                case MOVING -> once(() -> shard.prepare(state));
                case NAMING -> once(() -> shard.name(state));
                case PROVING -> once(() -> shard.prove(state));
                case ABANDONING -> {
                    report = report.done() ? report : report.failing(null);
                    once(shard::discard);
                }
                default -> {}
            }
        } catch (Failure failure) {
            boolean follows = state.phase().standsBy() || state.phase() == StandbyPhase.PLANNING;
            boolean endsTheLog = failure instanceof Obstacle
                    || failure instanceof MissingObject
                    || (failure instanceof Damaged damaged && !damaged.isAsWritten());
            if (isLasting(failure, heldLease, state.phase())) {
                String why = Faults.describe(failure);
                save(follows && endsTheLog ? report.heldUpBy(why) : report.failing(why));
            }
            throw failure;
        }
    }

    /**
     * The standby pins nothing, so compaction may replace an object under it. One that is missed twice is really gone.
     * A server may refuse a command for an election, and one agent may lack what another has. Giving up after the naming costs a
     * whole restore, so then a refusal must persist.
     */
    static boolean isLasting(Failure failure, HeldLease heldLease, StandbyPhase phase) {
        FailedAttempts earlier = heldLease.lease().failedAttempts();
        boolean isRepeated = earlier.endedWith(Faults.describe(failure));
        if (phase.isCommitted() && (failure instanceof Rejected || failure instanceof Refused)) {
            return isRepeated && earlier.areTooMany(heldLease.databaseTime(), PATIENCE_WITH_REFUSALS);
        }
        return isRepeated || !(failure instanceof MissingObject);
    }

    private void follow(StandbyShard shard, StandbyState state) {
        if (report.obstacle() != null && report.obstacleTurn() <= state.loadsAllowedThrough()) {
            shard.startOver();
            save(report.heldUpBy(null).at(ShardReport.Stand.EMPTY));
        }
        Group source = state.sourceOf(heldLease.lease().group().shard()).orElse(null);
        // A time short of the horizon may be one that the store cannot give.
        boolean leap = report.failure() != null;
        ShardReport.Stand stand =
                source == null || report.obstacle() != null || !state.source().canBeFollowed()
                        ? shard.rest()
                        : shard.follow(source, state.source().horizon(), leap);
        save(report.at(stand).failing(null));
    }

    private void once(Runnable work) {
        if (!report.done() && report.failure() == null) {
            work.run();
            save(report.finished());
        }
    }

    private void save(ShardReport changed) {
        if (!changed.equals(report)) {
            heldLease.save(changed);
            report = changed;
        }
    }
}
