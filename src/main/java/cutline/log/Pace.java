package cutline.log;

import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.control.Operation;
import cutline.job.Hold;
import cutline.job.Site;
import cutline.mongo.NoOp;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a slice is due, and nudges a quiet group so that "nothing happened" is on record too. */
final class Pace {
    private static final Logger LOG = LoggerFactory.getLogger(Pace.class);
    private static final Duration SLICE_EVERY = Duration.ofSeconds(2);
    private static final Duration NUDGE_AFTER = Duration.ofSeconds(1);

    /** A link with nothing new shows that the group has a primary, though its majority lags. */
    private static final Duration PULSE_EVERY = Duration.ofSeconds(10);

    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration HURRIED_POLL = Duration.ofMillis(10);
    private static final Duration HURRY_FOR = Duration.ofSeconds(1);

    private final Site site;
    private final Clock clock;
    private Duration lastCommit;
    private Duration lastActivity;
    private Duration hurrySince;
    private ClusterTime wanted;
    private boolean hurrying = true;
    private boolean primaryAnswered;

    /** The first slice is stored as soon as the log has passed {@code start}. */
    Pace(Site site, ClusterTime start) {
        this.site = site;
        this.clock = site.clock();
        this.lastCommit = clock.uptime();
        this.lastActivity = lastCommit;
        this.hurrySince = lastCommit;
        this.wanted = start;
    }

    void step(Slicer slicer, boolean sawEntries) {
        if (sawEntries) {
            lastActivity = clock.uptime();
        }
        ClusterTime cut = newCut();
        if (cut != null) {
            wanted = cut;
            hurrying = true;
            hurrySince = clock.uptime();
            if (slicer.settled().isBefore(cut)) {
                nudge();
            }
        } else if (hasPassed(lastActivity, NUDGE_AFTER)) {
            nudge();
        }
        if (slicer.canCommit() && isDue(slicer)) {
            slicer.commit();
            hurrying = slicer.settled().isBefore(wanted);
            lastCommit = clock.uptime();
            primaryAnswered = false;
        }
    }

    /** Polling costs the member less than a waiting cursor, which wakes at every commit. A new cut ends the pause. */
    void pause(Hold hold) {
        Duration began = clock.uptime();
        Duration poll = hurrying && !hasPassed(hurrySince, HURRY_FOR) ? HURRIED_POLL : POLL;
        do {
            hold.pause(site.board().get().operation() == null ? poll : HURRIED_POLL);
        } while (!hasPassed(began, poll) && newCut() == null);
    }

    private @Nullable ClusterTime newCut() {
        Operation operation = site.board().get().operation();
        ClusterTime cut = operation == null ? null : operation.cut();
        return cut != null && cut.isAfter(wanted) ? cut : null;
    }

    private boolean isDue(Slicer slicer) {
        if (hurrying && !slicer.settled().isBefore(wanted)) {
            return true;
        }
        return slicer.isAheadOfStore()
                ? hasPassed(lastCommit, SLICE_EVERY)
                : primaryAnswered && hasPassed(lastCommit, PULSE_EVERY);
    }

    private void nudge() {
        try {
            NoOp.write(site.place().primary());
            primaryAnswered = true;
        } catch (MongoException e) {
            LOG.debug("could not nudge the group", e);
        }
        lastActivity = clock.uptime();
    }

    private boolean hasPassed(Duration since, Duration interval) {
        return clock.since(since).compareTo(interval) >= 0;
    }
}
