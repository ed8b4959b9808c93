package cutline.log;

import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.control.Operation;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.mongo.NoOp;
import cutline.store.ObjectStore;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a slice is due, and writes a no-op on a quiet group so that "nothing happened" is on record too. */
final class SliceTimer {
    private static final Logger LOG = LoggerFactory.getLogger(SliceTimer.class);

    /** A slice is due at each {@link SliceInterval}, but a prepared transaction or a clock that was set back can put that off. */
    private static final Duration SLICE_AT_LATEST = Duration.ofSeconds(3);

    /** In a backlog every batch brings a new interval. */
    private static final Duration SLICE_AT_SOONEST = Duration.ofSeconds(1);

    /** A no-op waits this long into its interval, in case the primary's clock is a little behind the agent's. */
    private static final Duration CLOCK_MARGIN = Duration.ofMillis(50);

    /** A link with nothing new shows that the group has a primary, though its majority lags. */
    private static final Duration IDLE_COMMIT_EVERY = Duration.ofSeconds(10);

    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration HURRIED_POLL = Duration.ofMillis(10);
    private static final Duration HURRY_FOR = Duration.ofSeconds(1);

    private final AgentContext context;
    private final Clock clock;
    private final SliceRation ration;
    private Duration lastCommit;
    private @Nullable SliceInterval noOpWrittenIn;
    private Duration hurrySince;
    private ClusterTime wanted;
    private boolean hurrying = true;
    private boolean primaryAnswered;
    private int slicesSeen;

    /** The first slice is stored as soon as the log has passed {@code start}. */
    SliceTimer(AgentContext context, ObjectStore store, ClusterTime start) {
        this.context = context;
        this.clock = context.clock();
        this.ration = new SliceRation(store, clock);
        this.lastCommit = clock.uptime();
        this.hurrySince = lastCommit;
        this.wanted = start;
    }

    /** @param inBacklog whether there is more to read at once, which then does not wait for the store */
    void step(Slicer slicer, boolean sawEntries, boolean inBacklog) {
        ClusterTime cut = newCut();
        if (cut != null) {
            wanted = cut;
            hurrying = true;
            hurrySince = clock.uptime();
            if (slicer.settled().isBefore(cut)) {
                writeNoOp();
            }
        } else if (!sawEntries && needsNoOp(slicer)) {
            writeNoOp();
        }
        if (slicer.slicesCut() != slicesSeen) {
            lastCommit = clock.uptime();
        }
        if (slicer.canCommit() && isDue(slicer)) {
            ration.commit(inBacklog && !isAwaited(slicer) ? slicer::cut : slicer::commit);
            hurrying = slicer.settled().isBefore(wanted);
            lastCommit = clock.uptime();
            primaryAnswered = false;
        }
        slicesSeen = slicer.slicesCut();
    }

    /** Polling costs the member less than a waiting cursor, which wakes at every commit. A new cut ends the pause. */
    void pause(HeldLease heldLease) {
        Duration began = clock.uptime();
        Duration poll = hurrying && !hasPassed(hurrySince, HURRY_FOR) ? HURRIED_POLL : POLL;
        do {
            heldLease.pause(context.controlSnapshot().get().operation() == null ? poll : HURRIED_POLL);
        } while (!hasPassed(began, poll) && newCut() == null);
    }

    private @Nullable ClusterTime newCut() {
        Operation operation = context.controlSnapshot().get().operation();
        ClusterTime cut = operation == null ? null : operation.cut();
        return cut != null && cut.isAfter(wanted) ? cut : null;
    }

    private boolean isAwaited(Slicer slicer) {
        return (hurrying && !slicer.settled().isBefore(wanted)) || slicer.canSettleFill();
    }

    private boolean isDue(Slicer slicer) {
        if (isAwaited(slicer)) {
            return true;
        }
        if (!ration.allowsSlice(context.controlSnapshot().get())) {
            return false;
        }
        return slicer.isAheadOfStore()
                ? hasPassed(lastCommit, slicer.hasNewBeat() ? SLICE_AT_SOONEST : SLICE_AT_LATEST)
                : primaryAnswered && hasPassed(lastCommit, IDLE_COMMIT_EVERY);
    }

    /** Once an interval, unless the log is in it already. A wrong clock shifts the no-op, and cannot stop it. */
    private boolean needsNoOp(Slicer slicer) {
        SliceInterval interval = currentInterval();
        return !interval.equals(noOpWrittenIn) && !interval.equals(SliceInterval.of(slicer.settled()));
    }

    private void writeNoOp() {
        try {
            NoOp.write(context.place().primary());
            primaryAnswered = true;
        } catch (MongoException e) {
            LOG.debug("could not write a no-op", e);
        }
        noOpWrittenIn = currentInterval();
    }

    private SliceInterval currentInterval() {
        return SliceInterval.of(clock.now().minus(CLOCK_MARGIN));
    }

    private boolean hasPassed(Duration since, Duration interval) {
        return clock.since(since).compareTo(interval) >= 0;
    }
}
